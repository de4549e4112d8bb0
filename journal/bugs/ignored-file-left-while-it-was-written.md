# A large ignored file went to the servers while it was being written

- **Found by:** A model testing transfers.
- **How it showed:** `rsync` brought in a dump that a rule matched, or `tar` brought its rule a second later. The file showed nowhere else, yet its text was in three block servers' packs and on a colleague's disk.
- **Cause:** Early uploads went by a draft's present name. The waits for a temporary name and for a copier's rules held back only the op. And any upload was judged once, when it was taken: on a slow link or in an outage it went on after a rule had dropped its op.
- **Fix:** Each upload has a permit, which the link asks before each try. A save's is refused once its op is dropped, or while a colleague's rules may be unheard. A draft's is refused while anything that its save would wait for could keep it here (`intent.MayLeaveEarly`). A queued file that is moved to an ignored place is taken back at once.
- **Rejected:** Guessing the name that a temporary one stands for, since `mkstemp` gives no hint. No early uploads at all, which would add the whole upload to every large render's delay.
- **Cost:** A new large file of `rsync`, `tar`, `cp -r` or a download starts to go up when it is saved. `cp` or `mv` of one file, programs that write under the final name, and saves of synced files are as before.
- **Test:** `TestBlocksLeaveEarlyOnlyIfNothingMayYetKeepTheirFile` and `TestAnUploadIsWithdrawnOnceItsFileStays` (files), and `TestACallIsNotRetriedOnceItsPermitIsWithdrawn` (link).
