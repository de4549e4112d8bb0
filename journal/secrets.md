# Likely secrets stay by default

**Problem.** A project's `.env` lands before its `.vouchignore`. Waiting for the copier covered `tar` for 8 s, and each other route was a new bug: a slow pipe, a script, a file manager, a killed copier, a stopped client.
"Rules will come" and "there are none" look the same until they come, so no wait can decide.

| Option | Result |
|---|---|
| Wait longer for likely names | Tried earlier. One `.env.example` stopped a folder for 59 s ([the bug](bugs/secret-ahead-of-its-rules.md)) |
| Keep back the wide list (`*.key`, `*.pem`, `secrets/`, `token`) | It matches 347 of 194,058 files in `/usr` and Go's module cache. In a studio, `*.key` is Keynote |
| Keep back a narrow list | 4 of the same files, all fixtures that are a `.env` or a `.netrc`. **Chosen** |
| Add the names to the built-in ignore rules | Silent, and `accept` could not publish one |
| Let `!.env` publish them | Rules are anyone's, so a colleague's `!*` would send this person's secret |

A likely secret counts as a file whose rule is missing. That state already had all that was needed: it is listed, accepted, followed through backups and links, and survives a lost index.
So the change is one clause where rules are matched.
The wide list remains where there is more evidence: a copy of an ignored file under the same name, and a client that stops in mid-copy.

`vouch accept DIR` is also how held files are published, so it skips likely secrets. Otherwise the advice for one problem would cause the other.

**Two wrong guesses.** The case of the stopped client was first deleted as needless. That let `key` and `keys/server` leave, which the last release kept, so it is back.
And the list knew editors' backups but not file managers' copies: `.env copy` and `.env (1)` left. So did, at the next `accept` of its directory, a `.env` that a colleague's had pushed to a conflict name.
Such marks are now taken off a name before it is judged.

## A rule that comes late

A plainly named file, or one whose commit was in flight when its rule came, cannot be kept. It is marked instead: `status` names it with the purge command, and the index keeps that across restarts.
A window of time ("sent in the last day") was dropped, since an old leak is no smaller. Only the authors of the file and of the rule are told, because 500 members cannot all act.
Each change of a folder's top rules skims all of its entries in the background, and decodes those that match.

**The limit.** A private `notes` whose rule never comes, and an ordinary `notes`: the same calls, by the same programs, with nothing later to part them.

## The old signing key

A cluster from before keys were listed gave its signing key to every administrator. A thief with a copy and an administrator who has yet to run a command present the same certificate, so only a person can say who stays.
Rotating unasked would lock out the second, and every old device. It is marked instead: until the first rotation, `cluster status` and the console list it as a doubt, with the command.
