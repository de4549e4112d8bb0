# A wipe took the last copy

**Found by** models testing access, and the faults that this journal admits.

**How it showed.** Three ways:

- After a rollback of every server, a wipe deleted the laptop's acknowledged saves, and reported "it had no others".
- After a restore, it deleted a colleague's save that no other disk had.
- What it did keep was erased when the laptop was found and enrolled again.

**Cause.** The wipe guessed what the servers had, from a restore's number and from who had written each file. It also forgot the folder's position,
so the next snapshot could not be seen to be of another history.

**Fix.** A device with an order may ask one more thing: whether the log has its position, and which of its revisions the servers cannot account for, with their blocks.
It keeps exactly those. A revision that an order dropped or purged is accounted for. The answer tells a thief nothing but what became of ids that the laptop has already.
It is stored with the order, so the wipe still ends offline. The position stays, as that of a snapshot that was cut short.

Keeping a whole folder whose position is lost would have been simpler, and would leave a stolen laptop with nearly everything after any restore.

My first version took a shared position as proof of every file. A tester lost a block that a backup had lacked. The same tester had a wiped laptop repeat, after a later restore,
the deletion of a file whose copy it had wiped. So a wipe that finds nothing lost now forgets the device's acknowledged work.

My second called a block missing unless two copies answered. With two of five block servers down, a tester's stolen laptop kept 8 of 31 synced files for good.
While a server is down, one good copy is now enough, and with none the wipe asks again (`TestWhatIsSaidOfABlockWithFewCopiesInReach`).

**Cost.** One question for each 1,024 blocks. A wipe waits for servers that are down, or of the sixth release, and its report says so.

**Tests.** `TestAWipeKeepsJustWhatTheServersLostAndTheFoundDeviceSendsIt`, `TestAWipeWaitsForItsProofAndThenKeepsNothingThatAnOrderDropped`,
`TestAWipeKeepsAFileWhoseBlockTheServersHaveLost`, `TestAWipedDeviceRepeatsNoDeletionAfterALaterRestore`.
