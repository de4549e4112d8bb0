# A starved test bed was a slow link

**Found by** CI, where `TestTheWindowOpensBothWays` failed once.

**Cause.** The bed's delay is made by the test's own process. When that stalls in the last round of padding, BBR measures a slower path and rightly keeps a smaller window.
Stopping the process once for 0.8 s, at eight different moments, gave 4 failures in 16, with windows of 347 to 371 KiB against 384. Without a stall, 72 of 72 passed.

**Fix.** The package runs with the tests that have the machine to themselves. The test is unchanged.

| Not taken | Why |
|---|---|
| A round trip of 400 ms, to end well before BBR's 10 s probe | My first guess, and wrong: 3 of 48 stalled runs still failed, against 4 of 48 |
| Padding again until the window is open | A link that really is that slow would get three times the padding, for nothing |
