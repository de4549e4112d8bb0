# Wipe deletes the last copy of a block that rotted unnoticed

- **Case:** A wipe "keeps whatever may be nowhere else". Every server's copy of a block has rotted, and nothing has read it since.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: A wipe asks whether the servers list each block, and not whether it reads right.
- **Fix:** once it has stored the servers' word for every folder, the device has them read the blocks, 64 MiB at a time, for up to a minute. It keeps each file with a block that has no good copy.
- **Why a minute:** reading a full laptop takes tens of minutes, in which a thief has the files. That limit [was itself a bug](a-wipe-stopped-reading-after-a-minute.md).
- **Cost:** a wipe begins up to a minute later.
- **Tests:** `TestAWipeKeepsAFileWhoseBlockHasRottedUnnoticed`, `issues/wipes-of-rotten-blocks/wipe-deletes-the-last-copy-of-a-block-that-rotted-unnoticed`.
