# `token list` called a dead token valid

- **Found by:** a tester (a model), on the real programs.
- **How it showed:** a farm token whose authority had been retired was refused, and listed as valid.
- **Cause:** the handshake refused it. Its record did not say who had signed it.
- **Fix:** a rotation notes the tokens that exist, and the retirement revokes those, with a line in the audit (control format 5).
- **Test:** `issues/untrue-commands/token-list-calls-a-dead-token-valid`.
