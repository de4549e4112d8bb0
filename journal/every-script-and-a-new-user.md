# Every script again, and the manual as a new user

Earlier testers left about 480 scripts, each of which starts a cluster and shows one fault. Only some are in `test/issues`, and much had been rewritten since they last ran together.
A model that wrote none of the code ran them all, and then followed the manual. The machine's 28 cores were shared, mostly at a load of 200 to 600, so no time here is a measurement.

**No regression was shown, but three failures in the last build are not explained for certain:** the joining, the huge copy and the load below. The manual's walk found more than the scripts did.

## The scripts

Their harnesses end process groups by number, and ids were reused within a minute. So each ran from a copy, in a mount namespace of its own, and could signal only its own descendants.
A pid namespace would have hidden the process connector, and changed what they test. The heavy ones ran one at a time, but for one that slept beside others.

| Build | Run | Right | Known issues, with their marked verdicts | Others |
|---|---|---|---|---|
| `3a78f247` | All 460 ordinary ones | 441 | 12 | 7 |
| `3a78f247` | 22 heavy ones | 21 | | 1 |
| `1f5077bf` | The 406 quick ones that had been right | 404 | | 2 |
| `170a0e83`, the last | 448 ordinary ones. The 12 about studios, contracts and long faults had another tester | 433 | 12 | 3 |
| `170a0e83` | 20 heavy ones | 16 | | 4 |

Two heavy ones sleep for a quarter of an hour. Both were right at first. For lack of time **neither has a verdict in the last build:** one was not run, and one was stopped.
Two files of that list are only tools.

| The others | Runs | Why |
|---|---|---|
| `approved-save-is-braked-again` | Right in the first and last passes. Wrong in 5 of 7 between, and 1 of 2 with `290fff5c` | **[An open fault](bugs/approved-save-is-braked-again.md#still-open-later-harm-follows-it-out),** now marked |
| `backlog-delays-news` | A save showed after 7.8, 11.6, 12.8 and, in the last build, 12.4 and 12.1 s, against 10. `290fff5c` took 15.5 beside the third | A starved device behind 200,000 files. The first run also passed my time limit as it tidied up |
| `joining-a-folder-freezes-the-whole-mount` | The longest save took 0.20 to 0.32 s at first, right 4 of 4. In the last build 0.24 to 0.53 s, right 1 of 4 | Not traced. Nothing in joining had changed, by the diff of its package. On a quiet machine its first tenth took 0.10 to 0.14 s and 0.12 to 0.13 s, three runs each. My time limits cut off the rest there, and the script above |
| `copy-of-a-huge-file-never-commits` | Right at first, after 97 of its 110 s. In the last build the copy was still pending then, and the run was stopped for lack of disk | Not run again. Its four servers share one core, here with everyone else's work |
| `load.py`, seed 1 | Right at first. In the last build 1 of 6 fsynced saves was not uploaded after its client's stop | That save began 29 ms after SIGTERM and ended 1.5 s later, and [what is open during a restart is held](../docs/farm.md#restarts-and-upgrades). No other rule was breached. That is inferred from the times: the record was not kept |
| `small-commit-on-huge-file-stops-every-metadata-server` | No verdict in either build, nor with `290fff5c` | No server ends. `wait` needs 31 s, and is given 30. Given 100, it was right |
| `scim-cannot-reactivate-after-a-restore` | Wrong in both, and with `290fff5c` | It signs in by name alone, [which is now refused](bugs/a-namesake-took-a-users-folders.md). The copy in `test/issues` passes |
| `purge-crashes-an-older-client` | No verdict in both | The fifth release's client is now refused, as the changelog says |
| `good-resave-is-thrown-away-with-the-rotten-one` | No verdict | Its one flipped bit [is now mended](bugs/one-flipped-bit-cost-a-save.md). With eight it is right |
| `fatal-signal-does-not-end-a-stalled-program` | No verdict in 8 of 12 | Its `head -c1` often ends well before the signal. With `cksum`, which must wait, it is right 4 of 4 |
| `out-of-descriptors`, `aged-certificates`, `incremental-backup-misses-arrivals` | No verdict at first | My time limit, an old Python library and two missing programs. Then right |

At `889c6b33`, with the last fixes, the huge copy was right in one run, after 102 s. The joining was wrong once and right once at a load of over 190, and right on an idle machine, where its longest save took 0.14 s.

The last pass used the mended copies and settings for the last three rows, and nobody else has checked the mends.

## A new user

In `adc948d8` and again in `170a0e83`, from a clone of a local git URL and from the package, which was installed over `/usr`, `/etc` and `/var` in a private namespace:

- Saves of 50 MiB and of a tree reached three devices whole. Rot and a torn save reached nobody, the rot was repaired, and a race kept both saves.
- The README's demo and tour ran. `.ci/test` installed, started and passed one package.
- The pages for an artist, a farm and an administrator were followed, with servers as the user `vouch`. So were a restore from a backup and one from a vault, in the later builds.

| Found | Done |
|---|---|
| A vault in a directory never worked with the packaged servers. `vault init` runs as root, and left a note that only root could read. Every test ran all as one user | What root writes there goes to the directory's owner |
| On Linux 6.1, Debian 12's own, even root heard of no program's end. That kernel ignores a subscription that names events. The tests' imitation of it refuses the socket, so none saw this | The client also sends the older request |
| That kernel refuses the package's filter, so no other user is lent the connector | Open, and in the known issues. `doctor` no longer gives advice that cannot help |
| [A killed producer before a subshell](bugs/051-deeper-producer.md#gone-before-a-subshell-starts-the-writer) leaves half a file in silence | Marked |
| A farm's page tells jobs to run `vouch wait`, which their user may not | The page gives a line for `sudo`, which was tried. A socket for the files' owner would be better, and is a new way in |
| The tour's last revision had a mark that it did not explain. Two commands in the manual lacked an argument, and the web front's unit its steps | Mended |

Files that were marked, of 90 quick saves by scripts, on an emulated Linux 6.1, in one run each. Fifteen of them were behind a killed producer, and up to 7 of each count are those.

| Client | `290fff5c` | Before | After |
|---|---|---|---|
| Root | 26, and 31 more whose message spoke of a held file | 30 | 0 |
| Another user | 18 | 26 | 25 |

So root there now behaves as on a new kernel, and that includes missing the producer before a subshell.

## The emulated machine

`packaging/vm/run` **did not pass whole in any of six runs.** In four the host starved it until groups lost their leaders, and a two-minute wait ran out. Idle servers use about as much processor as in `290fff5c`.
One met a mistake in my new step for a farm's node. One passed two reboots and every step before the last but one, where the script took `wait`'s exit with 3, for a held file, as a failure.
With that mended, a shortened run of the last build passed: the install, the farm's node, that step and the last.
