# A namesake took a user's folders

- **Showed as:** SCIM had made `ana`, with her id and address. Another account chose `ana` as its `preferred_username`, signed in first, read her folders and shut her out.
  After `signin set` with a new client id, the same worked against everyone, and a disabled person got in under a new name.
- **Found by:** Testers (models), with `first-sign-in-takes-another-persons-folders.py` and `new-client-id-gives-a-user-to-another-account.py`.
- **Cause:** A new account was matched by a claim that OpenID Connect lets people edit. Accounts were filed under the client id, so a new id made every account new.
- **Fix:** A new account needs the user's `externalId` as its subject, or one of the user's addresses verified. A claim that an administrator names is trusted by itself.
  Setting the provider carries its issuer's accounts to the new client id (control format 5), as does taking up that format.
  Until a carried account is used, another subject may replace it if it is proved in the same way, or if the provider has only pairwise subjects.
- **Wrong at first:** I stored whether subjects were pairwise, and carried the others for good. A second tester locked people out with a provider that lists both kinds, and with an older administrator's program.
  It also found that an address which is verified only at UserInfo was refused, and that a client id changed before the upgrade was missed.
- **Weighed:** Filing accounts by issuer and subject alone needs a migration of the index, and locks everyone out of a pairwise provider's new client.
- **Cost:** A provider that sends neither its SCIM id as the subject nor `email_verified` needs `--user-claim preferred_username` for people's first sign-ins.
  The tests' provider now sends verified addresses, and has a second client. `scim-cannot-reactivate-after-a-restore.py` now gives Ana her own subject as `externalId`.
- **Still open:** A user who has only a name, as after `user add ana`, goes to the first account of that name. The real Ana and a namesake send the same claims but for a subject that nothing here knows.
  Refusing both would end `user add` with sign-in at its default settings; it needs a way to give such a user an address first. The last release's manual and ten scripts of `issues` use just that order. Keeping the account across `user enable` would end the one way to hand a user to another account. Weighed again: taking a name only if it is the subject, or begins a verified address, still refuses a provider that sends just a name, as those scripts' does, and admits `ana@` of any domain. Marked test: `TestAUserWhoHasOnlyANameIsNotTakenByANamesake`.
- **Tests:** `TestANameAloneDoesNotMakeANewAccountAUser`, `TestAccountsOutlastANewClientID`, `TestWhichNewAccountMayBeAUser`, `TestAccountsAreCarriedToAClientThatAnEarlierFormatSet`, and `issues/sign-in`.
