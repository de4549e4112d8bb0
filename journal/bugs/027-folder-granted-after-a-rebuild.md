# A folder that was granted just after a rebuild erased its files

**Found by** a model testing the operator's tools.

**How it showed.** A device had lost its index, and a restore had forgotten its membership. When the folder was granted again, seconds after the rebuild, its only copy of a file was removed with no quarantine.

**Cause.** A new folder was rebuilt only if the index was still in doubt. Otherwise its directory was cleared, and a file with a second link was taken to be safe in the store, where that link had just been condemned.

**Fix.** A new folder that is already on the disk is rebuilt, whenever it comes.

**Cost.** One `lstat` for each new folder.

**Test.** `TestAFolderThatIsGrantedAfterARebuildKeepsWhatWasOnTheDisk`.
