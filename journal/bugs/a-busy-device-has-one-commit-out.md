# A very busy device fell behind once its folder was busy

- **How it showed:** `busy-device.toml` (300 saves a second, 10 s, 100 ms) spent 9.9 s committing, against 2.0 s before admission (`451acebb`), in 166 commits against 493. That was one pair, at a load of 580 on 32 cores.
- **Not repeated:** In three alternating pairs on the same shared machine, at loads of 140 to 550, the means were 165, 141 and 123 ms against 127, 128 and 123. The p99 from save to member was 727, 740 and 594 ms against 663, 721 and 701.
- **Likely cause, read from the code:** A folder whose commits wait at the gateway has one short commit out for each device, so a round trip limits what a device carries.
- **Not fixed.**
