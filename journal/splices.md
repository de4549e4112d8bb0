# Shifted and copied bytes

## The problem

Blocks are at fixed offsets, and belong to a folder. 2 KiB added to the header of 64 MiB cost 66.3 MiB up, and as much down for each member.
Moving 96 MiB to another folder cost 99.6 up, and 33 down. Counted on the laptop's interface, all four are now under 0.05 MiB.

## Options

| Option | Result |
|---|---|
| Cut blocks by content | Not built. It would also save the servers' room, but every offset, format and older device goes by 4 MiB |
| rsync's way: the receiver sends sums of what it has | Not built. The servers would read the whole old file for each save, though the sender has it |
| Store the sender's splice for the members | Not built. It is a new thing to retain, and helps no member that is two revisions behind |
| **Whoever has both sides finds the splice: the device going up, the gateway going down** | Chosen. Nothing new is stored, and any failure falls back on the whole block |
| For copies, let a revision name another folder's block | Not built. A purge, a quota or a removal would have to look at every folder |

One message does all three jobs: an insertion, a copy from another folder, and [the pieces of a resumed block](resuming-uploads.md).

## Finding

A rolling sum of the old file would read all of it before the first block could leave. Instead 48 bytes are sampled at even steps, and a match is grown by comparing.

| Search of a 4 MiB block, on a shared machine | Shifted, ms | Unrelated |
|---|---|---|
| One anchor a sample, tried at every byte | 1.5 | 18 |
| **Sixteen anchors a sample, tried at every sixteenth byte** | 0.4 to 1.2 | 1.3 to 4.3 |

The last shift is tried first. After three misses only every sixteenth block is searched, so rendering a file again costs little. On the way down each miss costs a round trip, and no content.

- **Blocks leave while a temporary file is being written,** before any rename says what it replaces. So the origin is guessed from what was opened.
- **A spliced block is not announced,** and does not ride with its update. Members would fetch it whole before they knew what it replaces.
- **A colleague's move deletes the original as soon as its copy is committed.** The receiver keeps the original open from the moment that it hears of the copy.
- **A wrong guess:** that an optional interface was the least invasive way to offer splices to the sender. Two wrappers hid it, and every save went whole with all tests green. The tests now count bytes on real mounts.

## Left

- An edited copy under a new name comes down whole, and so does a revision of the same size whose parts were reordered.
- A save that is sent after a restart has lost its origin.
- A splice makes a gateway read up to eight blocks. Devices share 32 turns for that, in eight lines; it was not measured at peak.
