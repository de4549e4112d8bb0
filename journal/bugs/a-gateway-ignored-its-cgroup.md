# A gateway ignored its cgroup, and listened with MPTCP

- **Who found it:** a tester, a model, by reading. Neither was seen to fail.
- **Memory:** caches of 2.4 GiB and 1 GiB of garbage were allowed on any machine. Below 8 GiB they now shrink in proportion, by the tightest cgroup above the process, and the collector works harder from 90%. The 1 GiB of requests does not shrink, and no loaded gateway has been run under a limit.
- **MPTCP:** Go's listeners use it where the kernel has it, and on Linux 6.1 `SO_RCVLOWAT` then grows no buffer. `go.mod` turns it off.
- **Tests:** `TestTheTightestCgroupAboveAProcessSizesIt`, `TestListenersUsePlainTCP`.
