# The web app called all settled

**How it showed.** "All is settled", while a person's device was braked or frozen, or kept a likely secret. For a Mac or PC that page is the only status there is.

**Cause.** The page asked only about its own browser's stop. No server knew of unshared files.

**Fix.** It asks about each of the person's machines in each folder. A device's list of held files carries a count of unshared ones, taken every 10 s and by `wait`.

| Not chosen | Why |
|---|---|
| Listing secrets as held files, with a button | Every `.env` would be an alarm, an administrator could publish it, and the names of once-ignored files would leave the device |
| Each shard's list of stops | It is cut at a limit, so it could omit this person's |
| Buttons to approve or discard | The front would give an administrator's approval, which also excuses a mass change |

**Test.** `TestNothingIsSettledWhileAPersonsDeviceKeepsWorkBack`, in Chromium. Its device is a Linux one; a hosted one reports by the same code.

**Left.** A share's user needs an administrator to end a stop, or to name and send a secret. The page says nothing of saves that merely wait, as for a quota or a connection.
