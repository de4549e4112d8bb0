# An edit that could not be moved filled the disk

**Found by** a tester, a model.

**How it showed.** A crowded laptop appended 72 MiB in pages that have the sum of a page of zeros. The disk filled, and the next save failed.

**Cause.** The edit was admitted as a move, which frees its pages as it goes. Such pages are never freed, since their loss would not show.

**Fix.** What a move would keep has to fit, as a copy has. Otherwise the save is sent and read as usual, and is put into its file once there is room.

**Cost.** On a crowded disk only, runs with such a sum are read once more at each try.

**Test.** `transfers/edit-that-cannot-be-moved-fills-the-disk`.
