# Revocation in mid upgrade is kept nowhere

- **Case:** A device is revoked with the new program while one metadata server is still of the fifth release. docs/backup.md says that such decisions are in their administrators' directories. It is in none, nothing warns, and no later backup copies it, so a restore lets the device back. Needs $VOUCH_V5.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: `meta/control/decisions.go` and `meta/decisions.go` log nothing, in silence. `decisions list` likewise lacked a `drop-history` of that time.
- **Fix:** As the control group takes up format 5, it logs the restrictions of the last 90 days that are older than its log. The next backup or decision copies them. That also mends a cluster that the sixth release took over from the fifth.
- **Weighed:** Having the command write its own page. It does not know the decision's version, by which the last one wins.
- **Test:** `issues/revocations-come-back/revocation-in-mid-upgrade-is-kept-nowhere`.
