# One answer to "is anything wrong?"

## The problem

There were three answers. `cluster status` knew only servers, the console added devices by rules of its own, and the alerts read raw
counters. So a sick device could page nobody. Use of the console in a browser found worse: "Nothing is wrong" after a lost save,
"0 behind" for a device that had lacked a file for 40 s, and zeros throughout when the control group was down. The zeros came from
protobuf's getters, which turn "nobody answered" into 0 without a word.

## The rule

`health.Judge` is a pure function from what the servers said to a report, and everything shows that report. Every count is a `Figure`,
whose zero value is *unknown*, so forgetting a case cannot give a healthy 0. A sum that lacks a server's part is "at least N".

**Wrong at first:** with two metadata servers down the page still said "0 behind", since both gateways answered. The table of cases
passed, and a screenshot showed it. A gateway that does not hear from a shard cannot know what its devices lack.

## Who computes it for Prometheus

| Option | Why not, or why |
|---|---|
| The console | It is optional, and holds an administrator's key |
| Each server exports its part, and the rules join them | That is the second answer again, written in PromQL |
| Every metadata server | Metadata servers × all servers calls |
| The control group's leader | No answer just when it matters |
| At each scrape | A survey of a broken cluster takes 5 s or more, which is when a scrape would time out |
| **The control group's servers, every 5 s** | Chosen. A rule fires if the metric is absent |

Older block servers and gateways refuse a metadata server's question. That is reported as unanswered, and not as a failure.

## Behind

The old figure counted subscriptions that were reading an old log. A device that had been sent the news and could not get the bytes was "live".

| Option | Why not, or why |
|---|---|
| Acknowledge every update | 80,000 more packets a second |
| The device reports when it is late | Free when all is well, but a frozen device is silent, and looks well until its connection times out |
| Age from the revision's commit time | No state on the device, but a file rewritten every few seconds and never delivered would always look fresh |
| **The gateway asks those that have had news, and silence counts** | Chosen |

A delivery pays one atomic store. Questions are capped at 250 a second for a gateway, so load stretches the round and not the cost.
Their cost at peak has not been measured. A client stopped with SIGSTOP showed as "15s behind" after 15 s.

## Mass changes

Counts were in memory, by device, and of revisions. Now that an alarm is stored and fails `cluster status`, a false one costs more, so
the count is of different files: a database saved every second had been a "mass change". Rewinds are known by their origin.

Storing the alarm in the shard would be atomic with the commit, but puts work in the commit's step, and misses a device that spreads
its damage over folders. So the control group's leader joins the shards' counts every 2 s and stores what is new. The price: a restart of
every metadata server before that, or before the thousandth file, may forget the count. The apply loop now only appends commits to a list. Before,
it counted them, and each refresh of the console copied every active device under the lock that pushes events.

Clearing has to outlast the counts, which would raise the alarm again for 20 minutes. The record keeps the time that was cleared, the state
machine ignores activity that began by then, and the leader's next question has every replica forget it.

"When it began" is the first run of ten files with no pause over 5 s. The first change in the window would undo the person's own edits of
the quarter of an hour before. But a scramble of large files can start more slowly than that, so the page offers both times when they differ.

The alarm cannot tell whose files they were, so a large checkout raises it. That needs the previous author, which only the shard's step knows.

## Lost files

Five ways of removing 100 stored files were tried: the plain copies, the store, or both, with the client running or stopped. Whenever one name
survived, the repair was a link, which was never reported. All five now are. A lost save needed no new record:
it is the incident that is not repaired.

## Cost

| Benchmark (`go test -bench . -cpu 2`, a shared machine, one run) | Time |
|---|---|
| The busiest 1,000 of 120,000 active writers, all in one shard | 34 ms, every 2 s, under no lock that commits take |
| The overview if all 120,000 devices are sick, from memory | 360 ms. It grows with damaged devices, and not with the fleet |

"Last seen" is written on connecting, on leaving and every 10 minutes, 1,000 devices to a command: 200 records a second for the whole fleet.
Whether a device is online now is asked of the gateways, a page at a time, and never stored.

## A second reading, in a browser

Someone who had not written it went through each complaint again on a demo of four devices. All were mended, and these were left:

| Found | Now |
|---|---|
| History said "No file has such a name" for a path pasted from `vouch status` or a mount, or with a space or a star around it | The path is tried as typed, then as meant |
| Revoking a sick device blanked the folder of each of its incidents, since names came from its grants | They are looked up by id |
| With no majority, every page but the first hung for 15 s, and ended in "context deadline exceeded" | 2 s once the outage is known, and only the cause |
| "Nothing is wrong" while a large save, and all behind it, waited for a quota that was 38% used. Only nine tenths counted | Gateways say which folders they have turned away, and the problem links to the folder |
| Three messages each listed all 17 groups | Ranges |
| An eighth tile sat alone on a row, and the list of devices overflowed a phone | Both fit |

A stored file that has lost both its names is reported as `rot`, and not as `missing`. That was left, and so were these: a deletion that
an administrator has approved still raises the mass-change alarm, and discarding braked work ends its alarm whether or not what got through is undone.

## The page

`fetch` to a frozen process neither fails nor ends, so the warning never showed. It now has a deadline. Replacing the page's HTML dropped focus,
and any click whose button was down at the time. The refresh now patches the nodes in place, and waits while a button is down.
