# A share deleted through a link

**How it showed.** A colleague on Linux made `old/assets`, a symbolic link to `../assets`. Samba followed it, and listed it as a plain directory.
A client deletes a tree file by file, so `deltree old` emptied `assets` for everyone. `../../private` was emptied too, and a copy of the tree took that folder's files along.

| Option | Cost |
|---|---|
| `follow symlinks = no` | Links such as `latest` stop working, and are not listed |
| Refuse a deletion whose path passes a link | The tree cannot be deleted, and a save by rename in a linked directory fails |
| Mark the link as a reparse point | By its source, `smbclient` goes by the directory bit alone |
| Every link is an `XSym` file | A PC that opens `cover.psd`, a link to `v3.psd`, gets a line of text |
| **Samba sees only links to a file of their own folder. The rest are `XSym` files, and the module follows a path through one** | Chosen. A PC cannot list a linked directory. No Mac has been tried |

What a link shows as can change with any other name, so the kernel caches none. The same rule lists links that dangle, loop or lead outside the share, which Samba omitted.

A locked name that had no file could be taken in another case. That was another rule: Samba asks which name a share takes for the one that it was given, and only names with files were offered.

**Tests.** `test/smb/links_test.go`, and `TestALinkThatLeadsOutOfAShareIsListed`.
