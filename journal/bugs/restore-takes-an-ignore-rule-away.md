# A restore took an ignore rule away, and a secret leaked

- **Found by:** A model testing the operator's tools.
- **How it showed:** A colleague added `*.env` after the backup, and was away during the restore. A `prod.env` that was saved then reached everyone.
- **Cause:** The backup's older rules were taken for an edit that removed the rule.
- **Fix:** Rules whose revision the servers have lost go on applying, as those of an absent file do. That ends when they come back, or when a file that only they keep is accepted.
- **Cost:** If the author comes back with other rules, that takes one `vouch accept`.
- **Test:** `TestARuleThatARestoreTookBackKeepsItsFilesHere`.
- **A second route:** A second restore, from an older backup, overwrote the rules that the first had taken back, and a secret left. They are now a list. `TestRulesThatTwoRestoresTookBackBothKeepTheirFilesHere`.
