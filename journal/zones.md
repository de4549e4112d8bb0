# Two zones for an acknowledgment

## The problem

Homes were spread over zones, but the quorum counted any two servers. A server 250 ms behind was stepped around, so with a slow link between zones the stand-in was next door.
A model's stress run slowed one zone's links to 8 Mbit/s, saved 20 files of 3 MiB, and then lost that zone: 18 or 19 of the acknowledged files had no copy left.

## The rule

`Layout.Safe`: two copies, and in two zones if the map's block servers are in three or more. Every route to a commit already went through one poll, so stores, rereads,
receipts and inherited blocks all changed there. Repair, a drain's heirs, `fsck`, readiness and the reserve's "stopped" ask the same function.

| Question | Chosen | Rejected |
|---|---|---|
| Two zones in all | Any two servers, and a warning | Needing both stops saves whenever either is away |
| A draining zone | Counts until it is removed, and takes a save only if no other second zone can | Not counting it ends the promise in silence while a server is replaced |
| Only one zone has room | Saves wait | Falling back to one zone is the bug |
| A question that leads to no commit | Ignores zones | It would call blocks missing that are only badly placed |
| Spreading after an upgrade | Each list of debts is walked once after a start. A block that is not on all its homes is on one | A sweep looks at every block, and delays the next server's readiness in a rolling upgrade |
| Metadata in zones a, a, b | A problem if blocks are in three zones, otherwise a warning | Always a problem: `cluster status` would never exit 0 for a cluster in one room |

## Going on without a zone

Counting zones was not enough. Three things would each have stalled a save for 30 s behind a silent zone:

- Two quick answers from one zone filled the poll's width. It now keeps a question open outside that zone.
- The one hedge could go to the silent zone again. It now adds a zone that has no open question. `TestAPollOutlastsAnyOneZoneInAnyOrder` plays 3,000 orders.
- A reused block was copied rather than waited for only if *one* server was silent. Now one zone may be.

With twelve servers in three zones and ten saves a second, the slowest save took 0.14 s when a zone was killed, 2.2 s when it was paused and 4.5 s when it was cut off. That is one run each, on a busy machine.

## A slow link

The link must now carry each block before its acknowledgment. For those 60 MiB its floor is 63 s. The machine was heavily loaded, but the link set the pace.

| Design | Seconds until acknowledged |
|---|---|
| Three copies and a hedge, as on a fast link | 118, 107, 133 |
| No hedge to a server that lags. Wrong guess: the two far copies share the link and end together, so neither lags | 103, 111 |
| While the path crawls, two copies, and a hedge after 15 s or silence | 87, 102, 140 |
| The same, with a hedge only after 3 s of silence. **Chosen** | 96, 92, 107 |

The first blocks still go twice, before the crawl is known.

## What a second model found

- Placing metadata took all servers that name no zone for one zone, unlike everything else. With two in zone a and two in none, 9 of 17 groups had a majority in a. Under control format 4 each is its own;
  an existing cluster's groups move at the next change of its map.
- Nothing warned of fewer than three metadata servers, or of gateways that are all in one zone.

## Leaving a silent zone

Gateways sent their devices away by counts of lost servers. `gateway/leaving` now has those rules, and its test plays 24 gateways in three zones.

| Fault | Rule now |
|---|---|
| Two gateways in a cut-off zone answered each other, and so blamed nobody. One alone waited 5 s, since its silent peers might be sharing its trouble | Silence from every shard and every other zone, while its own answers, is a cut, and needs no wait |
| Every other gateway had lost two block servers, and an idle peer that doubted none looked like a refuge | Lost servers count only if they could hold all of a block's copies |
| A device with both connections in the silent zone had a beat of 5 s on each, and no witness left | Only another zone's gateway is a witness |

The last set the slowest save: 6.7 s before, at 3% of the peak, and 3.4 s after, at 2%. That is one run each, of `zone-loss.toml`'s partition cut to 8 s, on a shared machine.
We had guessed the first, but the simulator's partition also cuts devices off, so no advice reaches them. A device needs 1.8 to 2.4 s to call a gateway silent.
