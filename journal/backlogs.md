# Why a backlog drained slowly

## The problem

After [a zone's loss](fleet-old-and-new.md) the p99 was 48 to 109 s, nearly all from a few devices of the busiest folders. The gateways' lines were empty, and 1,400 ops a second were still coming.
One such device makes 147 saves a second, of 54 kB each.

## Reproducing it

The busiest folder, unscaled, on a bed with a round trip of 20 ms. All metadata servers pause for 15 or 20 s. Each commit was logged, with its size, time and answer. Single runs, at a load of 15 to 60.

| | The folder's ops a second as it drains | Bound by |
|---|---|---|
| As it is | 1,522, over a pulse of 5 s | Not traced |
| Zones 20 ms apart | 2,566 | |
| The same, with a pause of 57 s | 3,944 | So a long queue costs the device nothing |
| Among 199 other folders | 2,211 | |
| **Zones 50 ms apart** | **1,260 to 1,586, with no line** | One proposal of 2 MiB |
| Among others, with a tenth of a core for each metadata server | 16 to 50 for 12 s, then 250 to 920 | One commit out, while the folder is busy. Then the servers' capacity |

## What bounded one device

| Bound | Was | Saves a second, with a shard step of 100 ms |
|---|---|---|
| A busy folder has one commit out, and offers it first | 256 KiB for two round trips, a store and a proposal | **30** |
| A commit took over a second, whoever was slow | One of 2 MiB, and then 2 MiB more each round | 250 |
| A series has one proposal out | 2 MiB | **390** |
| Bytes out | 8 MiB, for a round trip, a store and up to two proposals | 650 |
| A folder holds half of the window of deliveries | 8 MiB, and half of what was delivered in a second. The author was charged, and never counted as delivered | With no other member, 650 for good |
| A shard's limit | Each commit of a series paid for a proposal of its own | Only while it is steered |

The third is the fleet's symptom: nothing waits in any line, and a slow shard sets the rate. The first is less than the rate of arrival, so a folder that has waited once goes on waiting.
Gateways that were short of processor time also had every device offer for 10 s, while their replies still allowed a series. Each follower was then read, compressed and refused on the device.

## What each change gained

`backlog_test.go` runs the real outbox, link and servers on a simulated clock. Figures are multiples of the rate of arrival, in three runs, which differ by their random ids.

| With a slow shard | Times |
|---|---|
| Before | 2.7, 2.7, 2.7 |
| Only a proposal that takes all that is stored | 5.8, 5.7, 4.4 |
| **All** | **7.6, 4.8, 6.1.** Ten more runs had 5.2 to 7.8 |
| All but that proposal | 2.7, 2.7, 2.7 |
| All but 16 MiB out, doubling | 5.8, 5.6, 4.4 |
| All but counting the author's part as delivered | 5.9, 5.5, 5.3. With no other member, 3.6 against 7.0 |
| All but a series paying for one proposal | 7.7, 5.7, 5.2 |
| All but leaving the servers' time out of "a slow link" | 7.5, 5.4, 5.4 |

The last two show nothing here, where no limit is steered and no commit takes a second. They are kept by rule: slowness is no signal.

| While every commit has to be offered | Times |
|---|---|
| One commit out | 0.83, 0.84, 0.84 |
| [Numbered offers](credit.md#from-devices) | **16.5, 16.2, 15.8** |

While a folder is busy, only a full commit follows another. Otherwise each save would wait in line by itself, and cost a turn.

## Wrong guesses

- We began with the windows and the offers, since those are what a backlog meets. With empty lines it was a constant that had been added so that an update's content would fit inline. What does not fit is fetched, at the member's pace.
- A first test filled the members' link. It passed before any change, since the window lets acknowledgments run ahead of it.

## Left

- A device still has at most 64 commits out, so about 320 saves for a round trip, a store and two proposals. The first of a round is often proposed alone.
- A hot folder of 50 members drains only as fast as its gateways can send, and comes last in their lines. That is capacity, and fairness.
