# Rules that are replaced at once never count

- **Who found it:** a model that looked for regressions, as a lead. The sixth release has it too.
- **How it shows:** `cp -a project .; echo '*.bin' >project/.vouchignore`. The files that the first rules ignored reach colleagues: 311 to 320 of 320, in three runs. With half a second between the two commands, none does, and they stay as once-ignored files.
- **Cause:** not traced. The new files wait for their rules, and the first rules seem to be replaced before they are read.
- **Not fixed,** and not tried.
- **Test:** `issues/replaced-rules`, which is marked.
