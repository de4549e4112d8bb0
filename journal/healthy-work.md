# How often healthy work is held or marked

Each fix to the rules can hold or mark more ordinary work, and nobody had counted that. A model wrote the corpus, knowing the rules, so it is no sample of what studios run.

**Method.** `go test ./test/apps -v -run TestHealthyWorkIsCounted -healthy 12`, with `$VOUCH_TEST_BUILT` naming the build. 24 scripts of pipelines, filters, editors, compilers and converters run 12 times on an input that mostly shrinks, since only a shorter file is doubted. 16 chores run three times. After each round every file's state is read, 3,927 in all, of which an unchanged one counts again. Both builds ran side by side on Linux 7.3, at a load of 100 to 800 on 32 cores.

| Client | Flags | Held, either build | Marked at `290fff5c` | Marked now |
|---|---|---|---|---|
| Root | | 0 | 0 | 0 |
| A user, with the package's socket under systemd | `-as-user -visible` | 0 | 27 | 0 |
| A user, without it: three runs | The same | 0 | 19, 33, 32 | 30, 30, 27 |
| A user whose programs are hidden | `-as-user` | 0 | 0 | 0 |
| Two devices in turn, as root and as a user: 5,297 files | `-turns` | 0 | 953, and 1,270 in conflict | The same |

- **Without the socket** the builds cannot be told apart: 84 marks against 87, where one build's runs differ by 14. Every one was of a shorter file whose producer's end could not be learnt.
- **In turns** each device's job replaces the other's outputs unread, which is marked or kept apart on purpose. A conflict copy counts in every later round.
- **Not in the corpus: faults.** After a failed read the release held nothing, and so published [frames with no textures](bugs/a-frame-was-rendered-without-its-texture.md). Healthy work is now held there that was not then: a batch whose outputs are not named after its inputs, and a new file from a program that had no need of what it could not read or list.

## Again, after the last fixes

The same method at `170a0e83`, each pair side by side, at a load of 150 to 600. The socket was served by a stand-in for systemd, which ran the package's own command. Two devices took turns only as root.

| Client | Held, either build | Marked at `290fff5c` | Marked now |
|---|---|---|---|
| Root | 0 | 0 | 0 |
| A user, with the socket | 0 | 28 | 0 |
| A user, without it: three runs | 0 | 24, 26, 26 | 27, 29, 23 |
| A user whose programs are hidden | 0 | 0 | 0 |
| Two devices in turn | 0 | 953, and 1,270 in conflict | The same |

Without the socket that is 76 against 79, of the same nine files, and one build's runs differ by 6. Over both counts it is 160 against 166. So this build is no better there, and may be 4% worse.
After a failed read, [a batch's outputs are now marked](bugs/a-frame-was-rendered-without-its-texture.md#a-batch-is-marked) too, which the corpus does not show.
