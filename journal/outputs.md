# Outputs, and locks on any name

A second node that rendered a shot again had 600 of 600 frames marked, and a worker that had checksummed its frames got a conflict copy for each. Deleting the shot tripped the brake.
Nothing in what a program does tells that from a stale overwrite, so the folder has to say which files machines make.

## Choices

The others were weighed, not built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How the Seen rule yields | Beginning a whole save counts as reading what the device had by then. That is one record, at three calls | Skipping the rule for outputs. A revision that arrives between a temporary file's birth and its rename would be replaced in silence |
| Where the rules are kept | Nowhere. Each question walks up the tree, and parsed rules are cached by their content | A table like that of ignore rules. Those must never be forgotten, since a leak is for good. Forgetting these costs a mark |
| Who tells the brake | The device, by a flag on the op | The shard has no file's bytes, so it cannot read the rules |
| What the brake does | It takes an output for the device's own | Sparing outputs altogether: ransomware on a node would have had a folder's renders. Sparing only deletions, as in `node_modules`: compressed frames look like noise, so 80 would have tripped it |
| A held half | Another device's later revision sends it to quarantine, in the same transaction that would show that revision | A timer outside the core: `wait` could have returned with the half still shown |
| What a directory's lock covers | Its name | Its contents too: the farm could not render into a version that a coordinator had claimed |

An absent name is locked under an id made from its place, so the table of releases refuses a late copy of the request, as it does for a file.

## A wrong guess

A node that keeps everything on demand never fetched the rules, and so marked its first frames. They are now kept whole, as ignore rules are.

Deleting a tree that held its own rules counted every file that went after them. Deleted rules now go on listing what is deleted beneath them, until a minute passes with none.

A program that opens an output without emptying it looks like a patch until it has covered the whole file, or truncates it. So it was a conflict copy, or marked, whenever it took two writes.
The verdict on such a patch is now taken back if the same handle, having begun the draft, goes on to replace everything. Its draft is not begun on the older revision that the program knew, whose longer tail would have stayed.

After a restore, deleted rules could not list what was sent again. The device's record of its acknowledged ops now has the flag, in a spare bit of the verb, so earlier records read as before.
