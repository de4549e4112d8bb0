# `watch` kept a wrong list

**Found by** model testers.

| How it showed | Cause | Fix |
|---|---|---|
| A watch fell silent when its folder was renamed | A folder's root got no line | It gets a `move` |
| Moving a directory to an ignored place gave a `write` for each file | Each entry gives its bytes to a twin, which looked like new content | That passing state is not told |
| A queued file that a new rule stopped stayed listed for good | It got no line while it was still here, nor later, being ignored | It gets a `delete` as it becomes ignored |

**Tests.** `issues/untrue-watch`, `issues/untrue-commands`.
