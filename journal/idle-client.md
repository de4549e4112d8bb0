# An idle client should sleep

Beside a test run, an idle client that may use the process connector woke 2,562 times a second, and the release before it 16 times. A sleeping script that had once piped into a file cost 1,000.
A wake-up here is a voluntary context switch of any of its threads.

| Cause | Change |
|---|---|
| The connector's socket was in Go's poller, which wakes a thread for each message even while nobody waits for it | The socket is behind an `epoll` of its own, which rings once. News then gathers for as long as 20,000 events a second would need to fill the socket: 3 s for root |
| Each new thread on the machine was a message | A socket filter drops those |
| A feeding shell was looked at every 10 ms while anything remembered it | Only while an open file depends on it |
| The same while it waited for a long step | The client waits for that step's pidfd |

Side by side on a busy machine, 1,111 wake-ups a second became 35, and 1,793 beside a sleeping script became 38. **The goal of 5 is missed.** Each timer costs Go several, and about five fire a second:
the connection's watchdog, the gateway's beat, and the looks for held files, damage and uploads to keep. Those looks could share a tick. The watchdog's 600 ms is what bounds a failover.

A shell that waits in `read` with a file open behind it is still looked at every 10 ms. Backing off there would miss a step that fails without writing, and such a file is held today.
Hearing forks only while the mount is busy was no option: the fork that matters comes before the first call.

## Pollers that doze

A trace of 20 idle seconds had about three events a second, and each costs eight wake-ups, most of them Go's monitor thread. A shared tick for the three looks gains nothing, since they already fire together.
Now each waits for a change in the core, or for an upload, once it has found nothing, and for 10 s at most.

Side by side at a load of 200, 28 and 30 wake-ups a second became 15 and 22. The aim is 20. What is left is the gateway's beat, news of other programs' exits, and the look at the heap.
