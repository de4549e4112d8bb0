# One credit, and no commit that waits for another gateway

**A design, not built.** The half about gateways is proved in the model: apply `credit-model.patch`, and run `go test ./internal/gateway/admission -run WaysTo -v`. The half about devices is only reasoned.

## The problem

A commit holds room on its own gateway while it waits for room on every other that has members, under timers of 100 ms, 1 s, 3 s and 20 s.
On the reference fleet that is a commit's longest wait: a mean of 57 to 170 ms at the peak, when a third of commits are relayed, and 2 to 4 s while a lost zone returns. After 20 s, stored content is refused.

**Part of that wait is right.** If the other gateway is past its capacity, promise 4 needs the folder held back, and every design below holds it. Only moving the folder helps there, so the planner comes first.
What a design can remove is the wait for a gateway that is merely slow, or stalls.

## Between gateways

Eight gateways, 400 folders on two each, and a capacity of 800 commits a second. *One way* has authors and members on different gateways, so only the relay holds them back. One seed.

| | One gateway 300 ms slow: p99 to a member, ms | Tenfold, one way: p99 from the acknowledgment | Tenfold, full links between gateways: commits/s | Eight flooded folders: the others' p99; one way |
|---|---|---|---|---|
| Today: wait for room | 657 | 240 | 796 | 237; 235 |
| Never wait | 354 | **8,797** | **Unbounded** | **2,326; 7,516** |
| Never wait, but pause a folder whose relay waits | 354 | **7,082** | **Unbounded** | 622; **3,343** |
| Wait unless the peer has been prompt | 354 | 181 | 675 | 447; 224 |
| An allowance for each peer, taken at the turn | 384 | 343 | **409** | 347; 847 |
| That, shared among folders | 355 | 251 | **409** | 294; 454 |
| **That, and the peer expects the content** | 355 | 251 | 805 | 323; 447 |

With nothing slow, the last gains 2 ms at the median and 4 at the p99. Others' authors no longer feel the slow gateway: their p99 to the acknowledgment is 63 ms, for 362.

- **A debt for each folder bounds nothing.** Each of 400 folders gets one commit ahead.
- **Without the wait, content loses the race** on a full link, is read again over that link, and halves it. The design needs all three parts.
- **Waiting unless prompt** is 20 lines, but adds a mechanism and deletes none.

### To build

1. `admission.Peer` beside `Shard`: 2 MiB and half a second's answers, steered by how much longer than their best they take. A commit gets its turn when all its gates have room, and never waits again.
   It sits in the heap of the first closed gate. That cost up to 13 moves a turn; if it grows with the line, remember the gate that last stopped a folder.
2. It is charged its bytes for each member there. `Interest` and each answer tell that number. A folder may hold half of an allowance.
3. The relay is one call, answered once the peer's line has had room. That is today's `Carry` with `wait`, so the last release serves it. A silent peer's gate stands open.
4. The shard's event says that a commit was relayed. A gateway that lacks that content sends the news at once, and lets fetches wait up to 3 s for it.

That deletes `Pause`, `sharedHold`, `Full`, `Last`, the reservations by op, the window of relays, the refusal after storing, and three of a commit's four expiries. Keep the tests in `overload_test.go` as they are.

## From devices

Five rules say when content waits: `busy` in replies and updates, sixteen commits that wait unoffered, a crowd, a young connection or a repeated commit, and the empty put. Each was added for one way of not having been told.

| Option | Verdict |
|---|---|
| Offer all over 64 KiB, always | One rule, but a round trip more for a seventh of saves, which hold the p99. It also ends series |
| A standing credit, renewed by replies | A lone save is 1 MiB, and most devices save once in many seconds. So it bounds no burst, and [taking it back queues behind the burst](admission.md#options) |
| **A credit that lapses, renewed by beats and replies** | A gateway that is busy, has no lease or is too starved to speak need do nothing |

A connection may always send 64 KiB of content. A gateway with no line adds 4 MiB with each beat and reply, good for two beats. More is offered first, puts too, and an offer's answer may be the error that its commit would get.
A reply for a folder that has waited renews nothing. What comes past the credit is left unread. A burst then wastes at most two beats of saves.

It is worth building for what it deletes, and not for speed: [waste at the peak is now under 3%](admitting-by-queues.md#work-that-was-thrown-away). The gateway must say `busy` for one more release.
