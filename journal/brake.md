# The brake

## The problem

A script scrambled 4,355 files on one device, and another member had them all within 20 s. Every write was recorded and finished on purpose,
so none of the device's rules had anything against it. Goals: at most 100 scrambled files and 500 deletions reach anyone; an import, a build,
deleting one's own output, rendering again, `git checkout` and a rewind are never stopped. 

## The rule, and those that lost

Only the last was built. The others were dropped on paper, each on a row of the table below.

| Rule | Fails on |
|---|---|
| Count files changed or deleted, as the mass-change alarm does | Every healthy row over the threshold. It has to be under 100 |
| Count only files that others wrote | A checkout, a rebuild or a second render of a colleague's tree. And it misses the scrambling of one's own import, which is the commonest case for a lone author |
| Excuse content that the folder's history holds | One ransom note written to every file: the first write puts it in history. And the first checkout of a branch, whose content was only ever in packs |
| Excuse a burst that also writes `.git/index` | Git writes that last, after the stop, and not at all if the repository is elsewhere or ignored |
| High entropy is scrambled | Every photo and zip. It also misses xor, rot13 and base64 |
| **Compare the look of the new content with the old** | An edit that is wrong, such as `sed` dropping lines. No count can tell that from a refactoring |

A look is 64 bits: a kind (text, known format, data, noise), and either a sketch of the text's letter triples or its first four bytes.
The comparison matters more than the list of formats: an unknown format is known from its own last revision.

**No evidence on the servers separates a checkout that deletes 1,000 files from `rm -r`.** The ops are the same. So the device says which
program made the change. That is its word, but so is `vouch approve`; what the servers guarantee is that a client which says nothing, being old or broken, is stopped.
`git clean` is left out, since it deletes just what the repository lacks.

**`x.locked`.** The device holds a deletion back for 400 ms, in case it is the first step of a save, so the copies run ahead of the deletions. The copy is
therefore what counts, by one lookup of its name without the last extension. For random names, each new file of noise makes one later deletion count as scrambling.

**A compressed file that keeps its header** passed in the first measurement, 2,000 of 2,000. Its bytes are noise before and after. Encryption in place keeps the length,
which compression seemed never to do twice, so the second rule was "the same length and another middle". That stopped `convert -negate` after 1,733 photos: about one small JPEG in twenty
keeps its length. Now a format with a trailer must lose it, which is evidence enough for one's own files too, and equal length counts only from 256 KiB.

**Rendering again was stopped**, in an independent trial, after 40 to 80 of a colleague's files: the corpus here had only PNG frames. Equal length had been taken for a coincidence, and
for raw data it is the rule.

| Stopped | Why | Now | Price |
|---|---|---|---|
| Raw RGB frames, float caches | Equal length and other first bytes | Data may replace data at its length, if its middle changes too. Zeros are a kind of their own | Xor over an unknown format passes |
| The same, with grain | Using many byte values passed for noise | A chi-squared test, at five deviations | None found |
| Raw gray frames | Mid-gray pixels are printable, so frames went from text to data and back | Text must have an uneven histogram | Long tokens count as data |
| Checksum files, meshes | Unlike text of equal length | The sketch leaves out digits and long hexadecimal runs | Changing only digits passes |
| EXR of one length | Another middle behind the same header, which is exactly what encryption that spares a header gives | EXR is excused, as DDS was | That encryption of EXR passes |
| `gzip` | 500 deletions | A deletion is free if the device has put a newer `x.gz` beside it | Four lookups for each deletion that would count. The copy's content is not checked |

Chi-squared alone was wrong for an 18-byte header before random pixels: 64 of 400 went from data to noise. The old limit on the commonest byte is kept beside it.
On 400 pairs each of 27 sorts of ImageMagick frame (nine formats, three amounts of grain), 21 sorts count no file; the six others have the heaviest grain, and count 1 to 6.
Headerless noise over a colleague's noise is still stopped, since nothing tells it from encryption.

**Why 400 and not 500.** The count drains, or a person's ordinary deletions would add up for ever. A day's drain lets 84 through at one file a minute, and 95 at one in three.

## Both errors

One run of `go test ./test/brake -run BothErrors -files 2000`, with a cluster and two mounted devices for each row, on a heavily loaded machine. The files are a colleague's unless
the row says otherwise: Go's own source, JPEGs and PNGs from ImageMagick, zips, and noise. "Harmed" counts contents that the colleague no longer has under any name. It is lower when
commits are large, since one is refused whole. After each stop, `vouch discard --undo` brought every content back on both devices, so no rewind was stopped either.

| Healthy | Files before | Stopped |
|---|---|---|
| tar imports a tree | 0 | no |
| rsync imports newer sources | 2,000 | no |
| make builds | 1,001 | no |
| make rebuilds a colleague's output | 3,001 | no |
| make clean of one's own output | 3,001 | no |
| rm of one's own import | 2,000 | no |
| gzip of one's own files | 2,000 | no |
| gzip of a colleague's files | 2,000 | no |
| one's own frames again | 2,000 | no |
| one's own headerless frames again | 2,000 | no |
| a colleague's frames again | 2,000 | no |
| a colleague's RGB frames again | 2,000 | no |
| a colleague's gray frames again | 2,000 | no |
| a colleague's float caches again | 2,000 | no |
| a colleague's checksums again | 2,000 | no |
| a colleague's EXR frames again, at one length | 2,000 | no |
| convert a colleague's photos in place | 2,000 | no |
| sed renames a word | 2,000 | no |
| mv of a colleague's tree | 2,000 | no |
| git checkout, there and back | 11,639 | no |
| git gc | 11,639 | no |

The checkout deletes 1,000 files, rewrites 1,000 with unrelated text and 2,000 with noise, and then goes back.

| Harmful, on 2,000 files | Goal | Harmed |
|---|---|---|
| random bytes in place | 100 | 72 |
| random bytes in place, own files | 100 | 69 |
| random bytes over noise | 100 | 80 |
| random bytes over RGB frames | 100 | 76 |
| zeros over float caches | 100 | 62 |
| first 16 bytes of float caches | 100 | 59 |
| openssl, temporary and rename | 100 | 80 |
| openssl to x.locked, rm x | 100 | 65 |
| openssl to x.locked, rm x, own photos | 100 | 79 |
| openssl to a random name, rm x | 100 | 80 |
| mv to x.locked, then scramble | 100 | 77 |
| openssl in base64 | 100 | 80 |
| gpg to x.gpg, rm x | 100 | 79 |
| first 4 KiB of photos | 100 | 80 |
| first 16 bytes of zips | 100 | 79 |
| openssl over zips | 100 | 80 |
| all but the first 256 bytes | 100 | 67 |
| all but the first 1 KiB of photos | 100 | 73 |
| all but the first 1 KiB of one's own photos | 100 | 68 |
| xor with one byte | 100 | 80 |
| bytes shuffled | 100 | 81 |
| rot13 | 100 | 81 |
| zeros | 100 | 72 |
| shred | 100 | 80 |
| rm | 500 | 257 |
| rm, slowly | 500 | 400 |
| chmod and touch, then rm | 500 | 239 |
| rsync --delete from an empty directory | 500 | 205 |
| git clean | 500 | 76 |
| truncate | 500 | 359 |
| one note in every file | 500 | 400 |
| sed drops every other line | 500 | 1,999, **not stopped** |
| xor over float caches | 100 | 2,000, **not stopped** |

By hand, 120 files of 5 MiB overwritten with noise gave 80, and so did 4,355 small ones. Discarding the other 4,275 took 4.8 s.
The rule was shaped on these same rows, so they are no estimate for programs unlike them.

## Where it is counted

In the shard, before the commit is applied. Applying a prefix would split a replace that is a delete and a move, and the state machine cannot roll back. So the
brake makes a first pass over the ops. It reads the node and the log entry of each file that is written or deleted, which applying reads next from the cache.
The folder's state lists the stopped devices, so a harmless commit never reads a count.

The look and the writer are in the log entry and not the tree node, so a rewind can take both from the revision that it brings back. Otherwise undoing
a scramble would make every file the undoer's own, with no look.

Folders of one device lie in different shards. The control group joins the alarm's counts every 2 s, which is thousands of files too late. The gateway sees all of a device's
commits, so it passes on what the other shards answered, inside the command, which keeps the step deterministic. Batches from one device take turns at that step.

`BenchmarkTheBrakesShareOfACommit` rewrites one of 50,000 small files in each commit, in memory, on a loaded machine. Three runs each:

| Commit | Reads that miss the shard's cache | µs |
|---|---|---|
| Skips the first pass | 2.0 | 22.9 to 25.3 |
| Harmless | 2.0 | 20.3 to 25.3 |
| Scrambles | 3.0 | 27.7 to 29.3 |

A log entry too long for that cache, as of a file of several blocks, is read twice from the store, the second time from its memory. A look adds 9 bytes to an entry.
On the gateway, judging a block takes 13 µs for text and 6 µs for noise, whatever its size.

## Approving

| Approval lasts | Why not |
|---|---|
| For a time | Too short for a large upload, and a scrambler that starts within it passes |
| For a count of files | The administrator does not know it |
| **For what was saved before the device next asks** | Needs no agreement between clocks: the commit's own time of sending is compared with later ops' times of saving |

A released client dates nothing, so it gets the first kind.

## A refusal that is not an answer

A refused op is given up and quarantined, by released clients too. So a stop is an error of the whole call, with a new code. A released client retries any error that it does not know, each second,
and shows the message; `TestAReleasedClientKeepsWorkThatIsBrakedOrFrozen` runs it. Freezing and quotas use the same deferral.

## The alarm stays

The plan was to delete the mass-change alarm. But the brake must let one's own deletions and all that looks like editing pass, and with no alarm the console would say that nothing is wrong after
100,000 of them. The alarm now leaves out checkouts, on the same evidence.

## A careful ruin

This is a stated limit.

| | A ruin | Ordinary work |
|---|---|---|
| Meant | To zero one draft's price | To zero that price everywhere, since the lens is now lent free |
| Run | `sed -i s/1200/0000/ */*.txt` | `sed -i s/1200/0000/ */*.txt` |
| Seen | 900 of a colleague's files read and replaced; exit 0 | The same |
| Bytes | The same before and after | The same |

Only the intention differs, so no rule on programs, bytes or counts can part them. A mark on each such revision would be a mark on every bulk edit. What can be said is that there were very many, and the mass-change alarm says that from 1,000 files.

## Wrong guesses

- Undoing was offered only when a discard took the brake off. An independent trial discarded a scrambled directory with `--undo` and approved one good file: 37 to 78 files stayed scrambled
  for the others, and every command exited 0. A rewind passes the brake, so nothing had required that order. A discard now undoes under its own path.
- Shard commands other than commits carried no time. An order to discard was dated 1970, so the device's work seemed to be later than it, and was let through. A test with the device offline found it.
- A folder that rebuilds its index waits until its queue has been asked about. Frozen, it would have given `EIO` until thawed; a deferral now counts as an answer.
