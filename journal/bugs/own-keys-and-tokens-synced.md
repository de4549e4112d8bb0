# Vouch's own keys and tokens synced

- **Who found it:** a tester, a model, who ran `add-admin` and `device add >token.txt` inside a folder.
- **How it showed:** every member got an administrator's key and a token, and both worked.
- **Cause:** likely secrets were known only by their names.
- **Fix:** the check of a save's format also looks at its first 4 KiB for a token, or for a key with a certificate of a Vouch authority. Such a save is held, like one that lacks its format's end, and judged afresh at its next edit. A file that was accepted with one goes on syncing. The console's passwords have no form, and go by their names.
- **Rejected:** every private key in PEM, which repositories keep for their tests. And the Shared rule, which covers neither an edit of a file that syncs nor a temporary file that is renamed.
- **Left:** a secret further into a file, or compressed. A file that was accepted with one token takes a second unasked, and one that is saved by rename is held each time.
- **Tests:** `TestVouchsOwnKeysAndTokensStayOnTheirDevice`, `TestAFileWithATokenSyncsOnceThatIsGoneOrAccepted`.
