# A rewrite that changed nothing made a colleague's content pass for this device's own

- **Who found it:** a model testing everyday use.
- **How it showed:** an editor had `f` open, and a colleague saved it. `sort f > sorted; mv sorted f` left the bytes as they were. The editor then replaced that save with no conflict copy.
- **Cause:** a synced file that is moved over its equal begins a new history, and so was built on nothing. Only a name's heir inherited the colleague's content.
- **Fix:** a file that is moved to a path inherits from the equal that last left it. That is stored, so it outlasts a restart.
- **Cost:** none.
- **Test:** `TestAFileThatReplacesItsEqualStillHoldsTheColleaguesContent`.
