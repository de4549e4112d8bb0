# A rewound source looked old to make

- **Who found it:** a tester, a model, with `make`.
- **How it showed:** a bad edit was built and then rewound. The source got its old time back, so `make` kept the bad program.
- **Fix:** from shard format 8, a living file whose content a rewind replaces gets the time of that commit. The plan's time would not do, since a build can come between the list and the answer. A later rewind leaves the time of a file that has held something else meanwhile, so repeating one still changes nothing.
- **Cost:** such a file's first date is only in its history. A deleted file and an undone `touch` get their old times, as before.
- **Left:** a colleague's offline save arrives with the time at which it was made, which may be before a build here. Times sync, and a device that showed others would disagree with its colleagues.
- **Test:** `TestARewoundFileIsNewerThanWhatItReplaces`.
