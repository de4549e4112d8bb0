# Half a film passed for a whole picture

- **Showed as:** A Motion JPEG stopped after 3 frames, and its writer failed 60 ms after the close. It replaced the colleague's 10 frames, with no mark. `451acebb` held it.
- **Found by:** 120 writers on each of the two builds: ten kinds of content, new or over a good file, ending in six ways. Only films and whole PNGs differed. Zips, gzips, cut pictures, and empty and shortened files did not.
- **Cause:** The 15 ms glance took a closing mark for proof. But each frame of a film of JPEGs or PNGs has one, as does an animated PNG that is interrupted, or a PNG whose encoder ends it while unwinding.
- **Fix:** The glance needs `format.Prove`, which scans a JPEG to its first end, and inflates a PNG to count its rows. It runs only for a save that is still waiting after 4 ms, so unpacking pictures costs no more. Past 32 MiB a picture waits as text does.
- **Weighed:** Going by the name misses `film.png`. Keeping the wait for a file that shrank misses a new one, and slows half of all healthy overwrites.
- **Left:** A renderer that is interrupted can save every row, some of them black, and then take over 15 ms to fail. Until then it is the same as one that begins its next frame. `451acebb` held that picture; a new one now leaves, and is marked. One that replaces another [waits again](seen-failures-were-excused.md).
- **Also left:** In 27 more cases, a program closed a new empty file, rested for 1 to 150 ms and then failed. If it was killed or failed while filling the file, or deleted it, `451acebb` sent nothing within its 400 ms.
  Now the empty revision has left after a rest of 30 ms, with no mark, as a placeholder must. None of the later bytes leave, and nothing is replaced. A failure to fill it [now marks it](seen-failures-were-excused.md).
- **Tests:** `TestWhichSavesLeaveWithin30Milliseconds`.
- **The glance is gone.** A new frame that its renderer had ended in black still reached everyone, marked, if the failure took over 15 ms. So every picture now waits for its program like any other save, and `format.Prove` went with it.
  That costs a frame up to 250 ms of its renderer's processor time, where that goes straight on computing. One that rests, ends or opens its next file waits no longer than before. `TestANewPictureIsHeldOrMarkedIfItsRendererFails`
