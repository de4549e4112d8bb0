# `token list` called a dead token valid

- **Found by:** a tester (a model), on the real programs.
- **How it showed:** a farm token whose authority had been retired was refused, and listed as valid.
- **Cause:** the handshake refused it. Its record did not say who had signed it.
- **Fix:** a rotation notes the tokens that exist, and the retirement revokes those, with a line in the audit (control format 5).
- **Missed at first:** a restore retires an authority too, as a second tester found. So the list also goes by the note.
- **Tests:** `token-list-calls-a-dead-token-valid` and `token-list-calls-a-dead-token-valid-after-a-restore`, in `issues/untrue-commands`.
