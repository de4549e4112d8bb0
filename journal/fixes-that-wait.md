# Fixes that wait

These were written, and not tested enough to land. Apply one with `git apply -3`, and delete it here when it lands.

| Patch | Mends | Needs first |
|---|---|---|
| [one-flipped-bit](one-flipped-bit.patch) | One flipped bit in an only copy of more than a page costs the save | Most tests of lost saves flip just one bit. Four in `device/content` then fail, and the rest would stop reaching what they test. Each needs a fault of two bits first |
