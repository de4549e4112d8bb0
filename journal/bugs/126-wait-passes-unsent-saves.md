# `wait` exited 0 with finished saves that no server had

**Found by** models testing names, delivery and the manual.

**How it showed.** On a device that had been removed from a folder, made a reader, stopped by the brake, or whose ignore rules could not be read, `vouch wait` exited 0. Only the brake's files were named. People wipe laptops on its word.

**Cause.** The wait passed over a folder whose queue would not move by itself, which suits its callers inside the client, and the command reported that as success.

**Fix.** The command's wait lists the files whose saves cannot leave until a person acts, and fails with them. It goes round again if it passed over a folder that has been released since.
It first gives other work 2 s, so that a script on a braked device still gets its colleagues' changes.

A removed member would then have failed every `wait` for ever, so `vouch discard` now also takes back saves that wait for write access.

A frozen device and a full quota at first still ran to the time-out, since their gateway may not yet have heard of a thaw. The wait now asks again after a second, and fails on that answer. It still sits out the minute after which a deleted save gives up its claim to room.

**Cost.** A script that relied on exit 0 from a braked device has to change. The brake's tests did: they now require exit 1 just when `status` counts a braked file.

**Test.** `TestWaitFailsWhileSavesCannotLeave`, `TestAWaitStopsAtOnceIfSavesAreFrozenOrLackRoom`, and `Device.WaitOrBrake` throughout `test/brake`.
