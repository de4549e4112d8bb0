# A change that waits behind an upload hides a colleague's files at that name

- **Found by:** A model testing the core.
- **Showed as:** Two devices ran `mkdir -p today`, and one had a large upload queued before that. It showed none of the other's files in `today` until its upload ended, though it showed a later marker.
  So it is with a queued `rm -r` of a directory in which a colleague makes a file, a queued move to a name that a colleague takes, and a queued edit of a file that a colleague deletes and makes again.
- **Cause:** An arrival waits for whatever has its name and has ops queued. [Bug 118's fix](118-a-queued-save-hid-a-colleagues-revision.md) gives way only for one file's saves, and for a new file.
- **Tried:** On paper only, three ways for the directories. Merging them here ahead of the servers goes wrong if the colleague moves theirs meanwhile: the queued ops still name ours, which the servers then make after all.
  Moving ours aside takes its files from the job that is writing them. Letting the `mkdir` pass the upload needs a queue that can be reordered, and positions in it are stored.
- **Not fixed.** Nothing is lost, the devices end alike, and `wait` does not return early.
- **Test:** `TestAColleaguesFileShowsInADirectoryWhoseTwinIsQueued`, marked.
