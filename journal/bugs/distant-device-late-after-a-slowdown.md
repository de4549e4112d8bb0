# After a few seconds of slowness, a distant device on a fast link was late

**Who found it.** A model testing the core under load and delay.

**How it showed.** A device 400 ms away had a slow link for 6 s. For a minute afterwards, a note saved behind 800 small files took 16 s to open, against 0.5 s.

**Cause.** A narrow link had 256 KiB of small fetches out, however fast it was, and served them in the order asked. So the open waited behind 160 downloads that nobody needed yet.

**Fix.** That window grows by what came in the last second, so only the link's rate limits it. A fetch that a program waits for goes to the head of the line.

**Cost.** On a slow link a fetch waits behind about a second more of content.

**Tests.** `TestANarrowWindowOpensOnALinkThatIsOnlyDistant` and `TestAHurriedFetchWaitsBehindLittleOnASlowLink` (`link`).
