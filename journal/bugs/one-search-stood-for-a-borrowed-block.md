# One fruitless search stood for a borrowed block

- **Who found it:** CI, in `edits-on-demand-are-sent-again-by-authors-who-connect-together`, which failed 19 of 84 runs under load.
- **How it showed:** after a restore, an acknowledged edit of a file on demand went to quarantine, though a connected colleague had lent a block of it a moment before.
- **Cause:** for 2 s after a search has found nothing, an upload takes each block that the servers lack to be lost, without asking the members. That is sound only for bytes that never left this device.
- **Fix:** no search stands for a block of a file that is partly elsewhere, or of a save that is sent again. The script then passed 48 of 48.
- **A wrong guess that was a bug too:** gateways asked only subscribers, and a device subscribes to nothing while it takes a snapshot, as all do after a restore. They now go on to every connected member. Alone, that left 13 of 60 failing.
- **Cost:** a search that finds nothing looks through each gateway's connections, and may ask a member twice.
- **Tests:** `TestAFruitlessSearchCostsNoEditWhoseBlocksAMemberHas`, `TestAMemberLendsALostBlockWhileItTakesASnapshot`.
