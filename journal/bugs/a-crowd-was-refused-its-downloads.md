# A crowd was refused its downloads

- **Showed as:** of 150 downloads at once from one address, as from an office, 86 got 503.
- **Cause:** the bound on memory refused instead of queueing. It was also for each link, so one visitor with four could take the whole front.
- **Fix:** downloads wait in order, by visitor. Access is checked again after a wait.
