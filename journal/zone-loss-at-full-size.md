# What a lost zone leaves the gateways busy with

## The question for separate machines

**After every server is back, what keeps all 24 gateways busy while almost nothing commits?** The copy on one machine is cured by a patch that does not cure the fleet, so only the fleet can answer.
One run of `zone-loss.toml` at `290fff5c`, on the reference fleet. Each server's counters are read every 5 s, and its processor and goroutine profiles every 15 s, through the drain.
