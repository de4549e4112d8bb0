# Where promise 4 still breaks under load

This follows [the last misses](overload-again.md#missed). One cause is fixed. Starved gateways can still collapse.

## Starved gateways

One run of `7583d978`: `tenfold-gateways.toml` cut to 15 s, with a burst of 3 s from the third, on eight cores of a shared machine at a load of about 150.

| Commits a second | From the acknowledgment, p50 and p99 | Late deliveries | Into gateways |
|---|---|---|---|
| 272, and 154 during the burst | 17 ms and 8.6 s | 16, the worst after 21 s | 770 MB, for 790 MB of saves |

It did not collapse. No news was late: all 16 were small files that could not be read.

**A wrong guess at the collapse: a turn that has lapsed holds no room.** An offer's place lasts 500 ms. A commit that comes later is still taken, but `admitCommit` only sets a new expiry on a place that has left the line.
So once a gateway reads more than 500 ms behind, it gives out a window of turns every 500 ms however few it finishes, and those commits count against neither the window nor the shard's limit. That would put its reading further behind.
Neither remedy helped, as the first table shows.

These runs have a burst of 4 s, side by side on a 32-core machine that ran nothing else. A figure is commits a second until the last. One in bold had not drained when it was cut off, and a dash gave no report.

| Eight at once, twice. An earlier round on cold memory gave no reports | Runs |
|---|---|
| Before | 269, 318, 238, 299 |
| A late commit takes its room back | 236, 300, 267, 280 |
| A turn lasts 4 s | **180**, 274, **155**, 260 |
| Both | 248, **159**, **147**, - |

**One cause: fresh content was served as catch-up.** In a collapse to 14 commits a second, gateways logged each fetch that took over 3 s. All 6,000 were ranked as catching up, which gets a third of the window while commits go on.
A block counted as promised only if its update had had it inline and left it behind. That misses copies, blocks put ahead, and content that had expired or never been relayed.
Now it is promised if an update has lately announced it in a file of up to 1 MiB.

| Six at once, three times | Runs | Small files late, in the same order | Longest fetch at a gateway, s |
|---|---|---|---|
| Before | 323, -, **185**, 263, 267, **200** | 3, -, 917, 29, 14, 408 | 9, 27, 21, 19, 9, 20 |
| **Announced content is promised** | 275, 233, 249, 298, 344, **152** | 3, 28, 11, 10, 8, 6,862 | under 3, 6, 5, under 3, under 3, 12 |
| That, and a late commit takes its room back | **173**, **169**, **205**, 220, 364, **153** | 2,239, 605, 2,222, 222, 6, 2,894 | 29, 11, 12, 10, under 3, 20 |

So fetches no longer starve, and one run of six collapsed where three had. Six runs do not prove that rate, and the one collapse had late news too.
In it, finding a block took up to 8 s. Reads from the block servers, which the gateway's own stores may crowd out, are the next lead. [The patch](overload-turns.patch) has the two remedies that failed.

On a busy machine, nine of 15 later runs still collapsed, and in seven the gateways received far more than was saved. So commits may be sent again. The few late files of the other runs had [causes of their own](bugs/a-queued-change-hid-a-revived-file.md).

## Twice the peak

From the report of [`burst.toml` on the reference fleet](fleet-with-admission.md#peak-again). Times are means, in seconds.

| Of the slowest 7,282 small saves | Saves | Machine busy, at worst | Starting | Committing | Pushing | Fetching |
|---|---|---|---|---|---|---|
| To light devices on one machine | 5,366 | 97% | 0 | 0.6 | 8.2 | 17.5 |
| From full devices on a second | 1,636 | 90% | 30.5 | 0.4 | 0.1 | 0.2 |
| To light devices on a third | 184 | 95% | 0.5 | 1.5 | 1.7 | 20.8 |

- Gateways' machines were 56% busy, and 81% at worst. The second row waited before its acknowledgment, so it breaks no promise.
- Of the 44,711 late deliveries, only 4,086 were late news. The rest were heard of in time, and their content was late.
- So starved processors begin it, but most of the wait is for fetches, which may be ours to mend. A member that is behind stops getting content inline, and must ask for each block, which costs it more just when it has least. Admission meanwhile counts it for nothing.
- That none was excused says nothing about `status`, as we had inferred. The checker excuses only outages and partitions, and never a device's processor.
