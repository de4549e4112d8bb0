# Wipe deletes the last copy of a block that rotted unnoticed

- **Case:** A wipe "keeps whatever may be nowhere else". Every server's copy of a block has rotted, and nothing has read it since.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: A wipe asks whether the servers list each block, and not whether it reads right.
- **Fix:** Open. None has been tried.
- **Marked test:** `issues/wipes-of-rotten-blocks/wipe-deletes-the-last-copy-of-a-block-that-rotted-unnoticed`.
