# Recover from a servers directory stops half way

- **Case:** docs/administrators.md says that `cluster recover` works from a metadata server's directory. It restarts the control group, is refused its next call, and leaves every shard stopped, each time it is run.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause:** It writes a note in the audit, which that role could not.
- **Fix:** A metadata server may write the audit's note. It repeats only what is beside the backups and concerns access, so the command says who must repeat the rest.
- **Test:** The script `recover-from-a-servers-directory-stops-half-way`.
