# A touched file kept its content past a marker

- **Who found it:** the fleet's checker, in one of three peaks on crowded machines, on the busiest full device.
- **What happened:** the device's own touch of a file was queued. It learned of a colleague's new content for that file, and for at least 0.4 s showed that colleague's later files while the name still gave the old size. That breaks promise 7.
- **Likely cause,** read from the history and not repeated: content that goes beneath a queued touch or move is fetched, but a lookup does not wait for it.
- **In the same run** an exclusive creation failed with "file exists". The device's own file had just stepped aside, and a colleague's, learned 30 ms before the save began, took the name during it. That is probably the checker's `nameArrived` being too narrow.
- **In a run of `gateways-restart.toml`** a replacing save failed with "no such file". It was not traced.
- **Open,** with no test.
