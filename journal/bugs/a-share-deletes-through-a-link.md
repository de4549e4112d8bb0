# A share deletes through a link

Open. A colleague on Linux makes `old/assets`, a symbolic link to `../assets`. Samba follows it, and lists it as a plain directory.
A client deletes a tree file by file, so `deltree old` in `smbclient` emptied `assets` for everyone. History keeps those files.

A link may lead into another folder of the same login, which its author need not have: `../../private` was emptied too.
By the same route, a copy of the tree would take that folder's files along. Another login's folders stay out of reach.

## Options, none tried

| Option | Cost |
|---|---|
| `follow symlinks = no` | Links such as `latest` stop working on a share |
| Refuse a deletion whose path passes a link | A save by rename in a linked directory fails |
| Refuse to follow a link out of its own folder | Small, but it mends only the second case |
| Show links as links: reparse points, or the Macs' `XSym` files | The whole fix. It needs a Mac and a PC to try |

**Test.** `TestDeletingATreeSparesWhatALinkInItLeadsTo`.
