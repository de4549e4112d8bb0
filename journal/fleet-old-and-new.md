# The peak and a lost zone, before and after

## The questions for separate machines

1. **Once admission is steered by queues, what holds the busiest folders back?** `--scale` thins them, so only the whole peak shows it.
2. **Do the changes to failover end [the collapse](zone-loss-at-full-size.md)?** A patch that cured the small copy did not cure the fleet.
3. **What do they gain over `290fff5c`, on the same machines?**
