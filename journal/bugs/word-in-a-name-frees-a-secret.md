# A word in its name made an ignored file pass for a temporary one

**Found by** a model trying everyday commands.

**How it showed.** `.env.staging` was published by `mv .env.staging .env.staging.disabled`, `sed -i.1`, `cp -b` or a hard link. `.env.prod` stayed. Reading the code showed another route: once its rule had gone, it was published when deleted and made again.

**Cause.** One generous list of words served two opposite questions: whether a new name is a reason to keep a file, and whether an old name is a reason to let it go.

**Fix.** The second question has a narrower list for files: no `staging`, and `temp`, `partial` or `incomplete` only as the last word before an extension. A rename that only adds an ending, as from `.env~` to `.env~.1`, ends no save, and nor does moving an unmatched file under the same name.

**A fault in the first fix,** found by a model trying to break it: the new name was still judged by the wide list, so `staging.yaml.bak` that was renamed back, or a download to `partial-sums.csv`, never synced. A word that the old name had too no longer counts.

**Not done.** Asking that the file be young. A download can rest for days, and births are forgotten at a restart.

**Cost.** `ln x.staging x; rm x.staging` with `*.staging` ignored now needs `vouch accept`. `mv` does not.

**Tests.** `TestAnIgnoredFileAtRestStaysWhateverWordsItsNameHas`, `TestWhichRenamesFree`.
