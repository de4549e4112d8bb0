# `wait` returned before a folder that had just been granted was here

**Found by** a model testing delivery.

**How it showed.** A device was added to a folder during a short drop-out, and ran `vouch wait`. It exited 0 with none of that folder's files.

**Cause.** The wait asked for the heads of the folders that the device knew when it began. The welcome with the new folder came just ahead of the answer.

**Fix.** It asks again if the device has a folder that the answer does not cover.

**Cost.** One more question in that case.

**Test.** `TestWaitCoversAFolderThatIsGrantedBeforeTheServersAnswer`.
