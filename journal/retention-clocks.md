# Ninety days, when one clock may be wrong

**Problem.** A revision is kept while current and for 90 days after it is replaced. Two times enter that
rule, and either can be wrong on one server: the time now, and the time of the replacement.

| Option | Flaw |
|---|---|
| The leader's clock for both | A leader a year ahead expires everything |
| A majority for "now", the revision's own time for "replaced" | A leader that was a year *behind* at the replacement makes it expire at once, when every clock is right again |
| Ask a majority on every commit | A round trip on the commit path |
| Log a majority-agreed time now and then; date revisions by the next one | A leader paused between reading the clocks and proposing logs an old time after newer revisions |

**Chosen: periods, dated afterwards.** Each revision records the shard's period, a counter. Every ten
minutes, if anything happened, the leader first commits the end of the period, then reads the voters'
clocks, then commits "period *n* began before time *T*". The reading comes after every revision of the
earlier periods whatever the delays, so *T* is an upper bound. Expiry takes a second reading as a lower
bound, and drops what was replaced before a period whose date is 90 days behind it.

With readings sorted, the upper bound is the one that a majority are at or below, and the lower bound the
one that a majority are at or above. With three readings both are the median. With two they are the later
and the earlier, so a wrong clock can only lengthen retention.

Two readings that disagree by over a minute date nothing. The date would be safe, but if it were a year
ahead and the shard then fell idle, that history would stay a year too long. So with one server down
and another's clock wrong, expiry waits.

**Costs.** History lasts up to about twenty minutes longer than 90 days. A test that jumps the clocks has to
run one collection first, since the 90 days count from a reading. Expiry visits a queue of folders written in each
period, so an idle shard costs two empty scans, and works in commands of about 512 keys so that commits
flow between them.

**The time on a revision** is for people and for choosing where a rewind goes. Each server compares its
clock with its peers' every two seconds, and uses theirs when it is over two minutes out. A
[step is checked before it is used](bugs/wrong-clock-misleads-a-rewind.md), since a rewind finds its position by bisection.

`TestRetentionNeedsAMajoritysClocks` runs real servers to days 89 and 91 with the leader, a follower, or one
of two survivors a year ahead or behind.
