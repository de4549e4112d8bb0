# Quarantine knew a folder by its name

**Found by** models testing the operator's tools, access and a studio's day.

**How it showed.** A folder was renamed, and a new one took its name. A purge in the new one destroyed an only copy from the old one.
`quarantine restore` published an item from the old one to the members of the new.

**Cause.** An item stored only its path, which begins with the name that its folder had then.

**Fix.** An item stores its folder's id, and is listed under that folder's present name. A purge matches paths within the folder of that id, and so does the pairing
of a database with its journal. An item whose folder the device does not have needs `--to`.

The same mistake was one level down: a purge took every item at a path that its file had ever had, even that of another file which lives on. Those now stay.

Older items get their folder at the first start, before any rename is heard: by the id of their file if the device knows it, or else by name, if that folder had the name before the item.
At first I asked only that it was here before. A tester gave the name to an older folder. The time of the label under `STATE/folders` tells that.
Pins, plain copies and the notes of unsent work went by id already.

**Cost.** Each start reads every item's description.

**Tests.** `TestAPurgeSparesTheQuarantineOfAFolderThatHadTheSameName`, `TestAPurgeSparesTheQuarantineOfALivingFileThatHadTheSamePath`,
`TestItemsOfTheSixthReleaseFindTheirFolderOrNone`, `TestAnItemOfAnotherFolderIsNoJournalAndHasNoHomeByItsName`.
