# A removed metadata server still had its vote, and status was content

- **Found by:** A model testing the operator's tools.
- **How it showed:** A script killed a server, added another and ran `server remove --dead` and `cluster status`, which both exited 0. It then restarted a survivor, which waited for ever to hear from the removed one.
- **Cause:** A group drops a dead voter only after 3 s of silence. The command did not wait for that, and status counted voters without asking whether they were on the map.
- **Fix:** The command returns once no group names the server, or exits 1 after 30 s. Status counts only voters on the map.
- **Cost:** `server remove --dead` takes up to some seconds for a metadata server.
- **Test:** The case "a voter has been removed" of `TestJudge` (health), and `TestADeadServerHasNoVoteOnceItsRemovalReturns` (e2e).
