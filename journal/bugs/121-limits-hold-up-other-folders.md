# A download limit held up all news, and large uploads held up other folders

**Who found it.** A model testing delivery.

**How it showed.** At `--download 64KiB`, two 1 MB saves kept a 3-byte one in another folder from being listed for 30 s. At `--upload 1MiB`, two large files kept a 2 MiB save in another folder waiting for 116 s.

**Cause.** The one goroutine that takes in news waited for the limiter, for bytes that had already arrived. Uploads had twenty slots whatever the link carried, two files took them all, and the limiter fed them in turn.

**Fix.** An update is learnt first, and its bytes are charged to later downloads. Under a low limit the device says that its link is narrow, so little content comes unasked.
A folder's blocks in flight follow what it has lately finished, folders and files take turns for them, and each folder has one block at the limiter. The two cases now take 1 s and 4 s.

**What failed.** A start of three blocks, and then one of 12 MiB, cost a burst of 2 MiB saves a round trip more. So it is 16 MiB, and halves once the link has proved slow.

**Cost.** A device may have 24 blocks in flight, where it had 20, and a large upload takes a few round trips to get there. Under a download limit below 4 MiB a device keeps one connection,
and fetches what would have come inline.

**Tests.** `TestADownloadLimitHoldsUpNoNews` and `TestLargeUploadsLeaveAnotherFolderItsShare` (`device/syncer`), `TestADeviceWithALowLimitIsSentNoLargeContentUnasked` (`gateway`).
