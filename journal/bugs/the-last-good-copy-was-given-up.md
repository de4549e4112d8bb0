# The last good copy was given up

**Found by** a model that tried the losses which this journal admits, and one testing clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| All three copies of a block had rotted unnoticed. `evict` dropped the fourth | It asked only the servers' indexes | They read the blocks, 64 MiB a request, in the window that bounds all reading again | `TestEvictionKeepsAFileWhoseEveryCopyHasRottedUnnoticed` |
| A rotten save was given up, though a member had its block | One fruitless search stood for the next, but members differ by block | It stands only for a block that no revision names. Searching for all would take a lost disk's thousands of saves through a rationed call | `TestNoSearchStandsForABlockThatAMemberMayHave` |
| A program opened a file between the check and the rename of `conflicts resolve`. Its fsynced rows were nowhere | The draft of a file with no name is dropped, as on any disk | The check marks the inode, and such a draft goes to quarantine. Renaming inside the client would have needed a second path for every rule about who moves what | `TestWhatIsWrittenJustAsAConflictIsResolvedIsKept` |
| A former member lost its index. The folder left the mount in silence, with its ignored files | Only the index and grants name folders | `status` says where the files are | `TestStatusNamesAFolderThatWasLostWithTheIndex` |

**Cost.** Evicting a whole file has two servers read it.
