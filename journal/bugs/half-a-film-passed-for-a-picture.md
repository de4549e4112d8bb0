# Half a film passed for a whole picture

- **Showed as:** A Motion JPEG stopped after 3 frames, and its writer failed 60 ms after the close. It replaced the colleague's 10 frames, with no mark. `451acebb` held it.
- **Found by:** 120 writers on each of the two builds: ten kinds of content, new or over a good file, ending in six ways. Only films and whole PNGs differed. Zips, gzips, cut pictures, and empty and shortened files did not.
- **Cause:** The 15 ms glance took a closing mark for proof. But each frame of a film of JPEGs or PNGs has one, as does an animated PNG that is interrupted, or a PNG whose encoder ends it while unwinding.
- **Fix:** The glance needs `format.Prove`, which scans a JPEG to its first end, and inflates a PNG to count its rows. It runs only for a save that is still waiting after 4 ms, so unpacking pictures costs no more. Past 32 MiB a picture waits as text does.
- **Weighed:** Going by the name misses `film.png`. Keeping the wait for a file that shrank misses a new one, and slows half of all healthy overwrites.
- **Left:** [Other saves that left early](early-saves-failed-in-silence.md).
- **Tests:** `TestOnlyALonePictureIsComplete`, `TestAPNGThatLacksARowIsNotComplete`, `TestWhichSavesLeaveWithin30Milliseconds`.
