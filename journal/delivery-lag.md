# Keeping updates on time past capacity

## The problem

Promise 4 broke at full peak, at 4× scale-out and beside a 1 GiB file. Admission felt only the storing of content, and delivery is ten times the
bytes. Every queue was bounded, but in bytes: 8 MiB for each of thousands of devices is minutes.

Four reproductions on five shared cores, with other work on the machine throughout, so only large differences mean anything:

| Name | Set-up |
|---|---|
| Full link | 3,000 devices and 300 saves/s offer 1 GB/s to a loopback that `tc` caps at 300 MB/s, and which drops what does not fit |
| Starved gateway | One of three is held to 12% of a core, a third of what it needs |
| Thin gateway | One of three has 60 Mbit/s coming in |
| Starved machine | A gateway and its 1,000 devices share 60% of a core through a doubling of the load |

On the full link the release had 16,000 memberships late, the worst by 140 s (25 s of load; later runs have 12 s).

## Measuring the lag

| Option | Verdict |
|---|---|
| Our own queues, with `TCP_NOTSENT_LOWAT` to keep the kernel's short | Not built. It sees neither the network, nor the receiver's kernel, nor its callbacks |
| A revision's time against the gateway's clock | One wrong clock would stop all commits. Shard events carry a steady clock instead, and only the excess over the quickest counts |
| An acknowledgment for every update | Not built: a packet and a wake-up for each delivery |
| **An echo behind a sample of updates** | Chosen. At full peak, 5% of deliveries had one. An old device refuses the call, in order, which serves as well |

What the sample had to become, one failure at a time:

- **Answers alone** were blind just when it mattered: for 14 s nobody answered, so the lag read zero and the backlog was let out. An unanswered echo
  now counts by its age, if the device's kernel is acknowledging. Otherwise a building's power cut would stop the fleet.
- **"Acknowledging"** at first meant a recent ACK. A connection whose packets our own queue kept dropping had none, and looked switched off.
- **One device for each commit** missed the members of large folders, who are most deliveries. It is now drawn by delivery.
- **The median** stayed at 300 ms on the full link while the last member waited 4 s, because small packets got through and large ones did not.
  The upper quartile now counts too, but for at most four times the median, so a slow minority cannot speak.
- **Devices short of processor time** had commits held for a harmless lag: p50 980 ms where it would have been about 400. Raising the target to 750 ms
  left 1,200 memberships late on the full link. So time after the echo has reached the device's kernel counts at half.

## Acting on it

Riders are bounded for each device by what it has shown that it takes in a second. That alone protects news from a slow device's own content, but not
from everyone's: 2 MiB for each of 3,000 devices is 20 s of that link. So three valves close in turn: large blocks, commits, small content. Small content is last
because a shed rider comes back as a fetch, which costs more.

A valve's limit follows both the lag and its growth. A model of a queue that hears of its lag 750 ms late chose the gains, and is now a test.

| In the model, offered twice its capacity | Worst lag | Carried |
|---|---|---|
| Opening by a quarter each 250 ms while the lag is small | 3.0 s, again and again | 89% |
| Opening quickly only up to two thirds of the last rate that lagged | 1.3 s, once | 100% |

A sudden step of k times capacity still costs about k seconds, since that much is sent before anything is known.

Holding back is wrong when it cures nothing, as when most of a gateway's devices are frozen. After 6 to 12 s of almost no commits the slow devices
are excused until they are prompt again. Raising their baseline instead would have ratcheted up under a real overload.

## One machine stopped the fleet

The first version let any gateway that lagged 2 s hold everyone's commits, and counted fetches waiting at the content valve as lag. In a burst at full size,
one saturated machine took the fleet from 139,000 arrivals a second to 5,600 for 15 s, and stayed saturated. It told 2,500 devices a second to move; they
were on the same machine, had under a second for a handshake, and nearly all gave up. The backlog never drained: 335,000 saves took over 10 s, and three revisions were late.

Now one gateway counts only past 4.3 s, at a quarter, and its waiting fetches not at all. Moves get time to finish, and are few unless the gateway's own lag
shows that it is at fault. The second burst, on more machines and before the change to waiting fetches, held no commits and passed the checker.

It still missed the goal. One gateway's link was full: its news was on time, but its fetches waited 10 s for the block servers, and nothing counted that.
These came after the fleet runs, and have run only on one machine:

- Waiting for the block servers now sends devices away. Thin gateway: saves over 10 s fell from 5,730 to 402 of 11,803, and p99 from 61 to 16 s.
- Shed riders stay cached for 20 s, not 3, or they were read back from the block servers. Its share was not measured.

## One device on a slow link

A device's first 2 MiB of riders and 4 MiB of fetches went ahead of its news before its speed was known. To see it, a demo's second device
ran in a network namespace, behind a bridge that `tc tbf` held to the rate each way. The first device saved the files, and then made a directory
every second. "News" is the longest that one took to show. TCP was BBR or Reno; CUBIC, the usual default, was not tried.

| Option | Verdict |
|---|---|
| Cut frames into pieces that news can pass | Not built. It needs a new protocol version, and a short queue in the kernel for every fast device too |
| Start each device with a small allowance | Not built. Every fast device would fetch its first large rider, and a link that turns slow later would still clog |
| Pace the gateway's replies | Not built. One 1 MiB block is 8 s, and five times that beside four bulk connections |
| **Notice the clog, and take a new connection** | Chosen. A fast device does nothing new but a rare empty request. It costs a handshake, and the part of a block that had come |

The question was when to probe. Any count of bytes for each tick either missed 256 kbit/s or, by arithmetic, probed a seventh of the fleet at peak. But
the chance that a tick finds a frame half received is simply how full the link is. The same sign now counts as life, since a 16 KiB TLS record can take longer than a device waits.

| One run each | Link, and its buffer | News, before and after | All content, before and after |
|---|---|---|---|
| Six files of 1 MiB | 1 Mbit/s, 0.3 s | 26 s, 2.2 s | 53 s, 56 s |
| 300 of 16 KiB | The same | 16 s, 2.6 s | 42 s, 42 s |
| One of 9 MiB | The same | 72 s, 2.6 s | 88 s, 83 s |
| Those three, with Reno | 1 Mbit/s, 2 s | After: 9.2, 9.6 and 9.7 s | After: 63, 46 and 90 s |
| 300 of 16 KiB | 256 kbit/s, 0.5 s | After: 7.2 s | After: 166 s |
| The slow device saves two of 1 MiB, with Reno | 1 Mbit/s, 30 ms | 0.3 s, 0.3 s | 72 s, 21 s |

The last row was a second fault. The empty request that checks a gateway's pace waited behind the device's own commit, so the device
blamed the gateway, moved, and began again: 20 times. On a link with no buffer the save never ended. A third was found by reading, after two
unexplained moves in a long download: a request that waited 30 s for the device to read earlier blocks timed out, which also looks like a failing gateway. It is now refused instead.

The first version had a fault of its own: a gateway at its limit of connections refused the bulk ones, and a narrow device could save nothing for a minute.
Small content now falls back to the main connection.

With the previous release's gateway, the first row's news took 1.6 s. That release's client gains nothing.

## Where it stands

- **The full link is marginal.** With the final settings, three runs of three passed with a queue limited in bytes. With one limited in packets, one run had
  two memberships late, by 2.2 s, and two were too slow to drain before the run was given up, on a machine at a load over 200. With the content valve's target at 1 s, not
  600 ms, three runs had 264, 178 and 1 late. The lower target came after the fleet runs, which had 800 ms and, for the second burst, 1.5 s.
  A smaller one, on four quiet cores, offers 1,000 devices about four times a link of 100 MB/s for 15 s. Before the change for slow links, two runs of five were late
  (16 memberships in one, by up to 1.6 s; more than eight in the other); after it, one of five (4, by 1.2 s). That is no proof of a gain. All late runs had the queue limited in bytes. No save took over 54 s.
- The starved gateway passed twice with today's settings: 3,000 devices, 300 saves a second and a doubling, with no revision late and a p99 of 8.3 and 9.4 s. The thin gateway was last run with a higher content target.
- **The starved machine fails:** 21 memberships late, the worst by 29 s. The worst are devices whose own callbacks cannot keep up with a busy folder. Others
  waited up to 17 s on a gateway that they were too starved to leave. Stopping the fleet might have saved them, and is what the first burst showed the price of.
  With 35% of a core, about 2,000 memberships were late by up to 48 s, with or without the change for slow links. In the run that we traced, the gateway pushed a commit
  in 70 ms on average and had shed 93% of its riders, while an echo took 4.8 s; the late devices listed were all on that machine. So the wait is theirs, and the gateway has nothing left to drop.
  All arrived within 95 s. With 15%, commits were held on every gateway, and 35 s of saves took over 200 s to be acknowledged.
- A gateway that lags over 4.3 s behind the shards, with devices that can reach no other, slows everyone for as long as that lasts.
- A slow link whose router holds packets for 2 s only just keeps the promise, since the new connection's handshake waits there too.

At full peak, before the changes for the burst, no commit was held in five minutes, and 0.02% of riders were shed. The 99th percentile of each step was
under 50 ms for following a shard, 100 ms for storing, 100 ms for the shard, 100 ms for a delivery, and 500 ms for finding content that had missed its ride.
