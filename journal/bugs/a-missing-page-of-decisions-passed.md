# A missing page of decisions passed

- **Found by:** A tester (a model), with `missing-page-of-decisions-passes-verify.py`.
- **Showed as:** One file of the backups' `decisions/` was gone. `verify` and `restore load` exited 0, and a removed member was back.
- **Cause:** Only the pages that existed were checked.
- **Fix:** A gap in the ordinals is damage, and the next backup mends it. One that a copy of the whole log follows is none, since mending leaves just that. Nothing in a copy shows that its last page is missing.
- **A second tester** found that `cluster recover` and `decisions repeat` passed over damage beside the backups, as if it were another machine's directory. They now name it, and exit 1 after doing all else.
- **Test:** `TestAMissingPageIsReportedAndMended`, and that script.
