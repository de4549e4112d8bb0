# Servers in another region

**Problem.** A studio added one metadata server and two block servers, 140 ms away. They took their share of leaders and reads, and a local save went from 13 ms to 234.
The [rule for slow leaders](slow-leader.md) needs busy shards to judge by, so it did nothing in a quiet cluster. Nothing else knew of distance.

`workloads/distant-servers.toml` is that layout on the bed, with no zones named. One run each, on a shared machine at a load of about 120:

| Save to last, ms | Half | 90% | 99% | Last |
|---|---|---|---|---|
| Before | 34 | 431 | 737 | 846 |
| After | 8.2 | 27 | 149 | 342 |

The changes were measured together. Renames and deletions wait 20 ms by design, which is the 90%.

## Knowing that a server is far

| Option | Verdict |
|---|---|
| `--region`, and a home region for each folder | A setting that can be wrong or left out. It would also let a far office have near leaders, which nothing here does |
| The kernel's least round trip | Free, but a proxy or a tunnel hides the distance |
| Timing the real work | Load would pass for distance, and that is one more feedback loop |
| **The shortest of some empty calls on a connection** | Chosen. Load only lengthens a call. About twenty are made in the first hour |

Far is 10 ms more than twice the nearest.

## What follows

- **Leaders.** Each server tells its round trip to the nearer half of its peers. A group's placement passes over one that is far.
  Having it stand aside, as a slow one does, was the first idea. But a server that is aside is unfit, and an unfit member stops every move of its groups.
  Only a server that has told its own figure may take a far one's place. One of an earlier release would hand the group straight back, for ever.
- **Reads** go to a far home last.
- **Stores.** With two far servers of five, three blocks in ten have two far homes. Near servers then stand in, and hand the block over as for a home that is down. The two that acknowledge are still in two zones.

## Left

- A save that reuses a block with two far homes waits for one of them, since two copies must be confirmed. That is the 99% above, with the first second, before anything is measured. One zone for the region ends it.
- Likewise a group with two far members of three waits for them, whoever leads.
- A far gateway is a home like any other, unless it also lags under load.
