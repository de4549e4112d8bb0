# The baseline

Tag `baseline` is commit `aa67dde3e4dd3d102a71ac37d2ab4202ebc1e9d3`: the first on which the main job ran end
to end. On it, 2,000 mixed files and a 1 GiB file compare equal on three devices, 20 racers leave one chain
and 19 conflict copies, and killing any one server during either loses nothing. Scrubbing and index rebuild
were not yet written.

    vouch-sim bench mixed pair team large edit many

Three runs on an otherwise idle 32-core AMD EPYC virtual machine, with every process on its one ext4 disk.

| Scenario | Figure | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| mixed: 4 devices, 100 saves a second | save-to-last p50, ms | 6.6 | 7.6 | 8.7 |
| | save-to-last p99, ms | 23.4 | 25.7 | 25.5 |
| mixed: flat out | commits a second, read back everywhere | 866 | 1,110 | 909 |
| pair: 16 KiB, 2 devices | p50 / p99, ms | 6.5 / 8.0 | 6.6 / 9.1 | 7.3 / 9.3 |
| team: 16 KiB, 20 devices | p50 / p99, ms | 8.7 / 11.3 | 9.2 / 12.1 | 8.6 / 11.7 |
| large: 1 GiB | writing / until readable, s | 6.5 / 10.8 | 2.5 / 3.9 | 2.6 / 3.9 |
| edit: 4 KiB in 1 GiB | p50, ms | 176 | 189 | 178 |
| | busiest link, KiB | 32.5 | 32.5 | 32.8 |
| many: 10,000 files | writing / until readable, s | 11.0 / 12.1 | 12.4 / 13.6 | 11.8 / 12.9 |

This baseline is not naive. Inline content, patches, uploading during the write and group commit were all
designed in before it was first run, so gains over it understate what those are worth.

What stood out: in `many`, nine tenths of the time is the application writing into the mount, at over a
millisecond a file. And the first `large` run on a new virtual machine took nearly three times as long as
the next two; the likely cause is the guest touching its memory for the first time.

## How the benchmark avoids flattering anyone

It sees a product only as directories. It learns of an arrival by opening the file, every 200 µs at first,
and compares every byte. A file whose last save is still travelling is not saved again, because a product
may skip superseded content and the benchmark could not then check it. `time.Sleep` rounds up to a
millisecond in an idle Go process, which would be a sixth of a save here, so it uses `nanosleep`.
