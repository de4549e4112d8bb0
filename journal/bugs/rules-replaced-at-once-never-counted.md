# Rules that are replaced at once never count

- **Who found it:** a model that looked for regressions, as a lead. The sixth release has it too.
- **How it shows:** `cp -a project .; echo '*.bin' >project/.vouchignore`. The files that the first rules ignored reach colleagues: 311 to 320 of 320, in three runs. With half a second between the two commands, none does, and they stay as once-ignored files.
- **Cause:** the files had come before the rules, and were waiting for their copier. Nothing judged them again until that wait ended, and by then only replaced rules matched them.
- **Fix:** before rules that are under two minutes old lose a pattern, the new files that they match are judged by them. That is a pass over their directory, or over the folder for its own.
- **Test:** `issues/replaced-rules`.
