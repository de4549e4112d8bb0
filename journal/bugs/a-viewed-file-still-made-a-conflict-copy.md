# A shell that once took a file in made conflict copies for good

- **Who found it:** a model testing the fixes to stale programs.
- **How it showed:** after `v=$(cat f)` and a colleague's edit, `cat f; cp other f` made a conflict copy. The previous release made none.
- **Cause:** what a shell takes in now binds all its commands, and only taking it in again ended that.
- **Fix:** the binding of an interactive shell's commands ends once `cat` or a pager has shown the whole new text on a terminal. The shell's own `echo "$v" > f` stays bound.
- **What was rejected:** ending it at any command's reading. A script that runs `wc -l f`, and then hands `$v` to a tool, would overwrite a colleague in silence again.
- **What is left:** a script still gets the conflict copy, as the tester's does: nobody is there to read, and doubt is a conflict copy. No fix is possible from the mount:
  after `v=$(cat f)`, `echo "$v" >/tmp/t; cp /tmp/t f` makes the same calls there as `cp /tmp/template f`, and the first must not replace the colleague's save.
- **Cost:** none in speed or format.
- **Test:** `TestAPersonWhoHasViewedAFileMayReplaceIt`. It was also run with bash on a real terminal, before and after.
- **Marked:** `TestAScriptThatOnceTookAFileInMayReplaceItWithAnother`.
