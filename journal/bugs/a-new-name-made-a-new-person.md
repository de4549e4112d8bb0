# A new name made a new person

**How it showed.** Once a user's name differed between the provider and Vouch, signing in made a second user, and their own laptop was refused. A disabled person got in that way.
If the name was that of a user who had never signed in, they got that user's folders, and shut the user out.

**Cause.** A user had one account, but an account could have any number of users. OpenID Connect promises only that the issuer and subject are stable.

**Fix.** The control group indexes accounts, and a name counts only for one that it does not know. A disabled user keeps theirs until they are enabled or deleted.

An account's first sign-in still trusted the name, which is [a bug of its own](a-namesake-took-a-users-folders.md).

**Test.** `TestAnAccountIsOneUsersWhateverItsName` (`test/e2e`).
