package record

import (
	"bufio"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"sync"
	"sync/atomic"

	"vouch/internal/device/store/sectors"
	"vouch/internal/disk"
	"vouch/internal/gather"
)

// These bound how much of a journal is history, and so the time to replay it.
const (
	minRewriteSize     = 4 << 20
	minIdleRewriteSize = 64 << 10
	minForgotten       = 4096
)

// Journal is the one log that all of a device's drafts share, so that a small
// file costs no second file. It is safe for concurrent use.
type Journal struct {
	disk disk.FS
	name string

	syncMu sync.Mutex // One sync at a time: the kernel reports a failure only once.
	syncs  gather.Rounds
	synced uint64

	order atomic.Uint64 // Each draft and each sync takes the next.
	soon  soon

	mu        sync.Mutex // Taken by lock.
	file      disk.File
	drafts    map[uint64]*Draft
	unwritten map[uint64]bool // Drafts that are ahead of the file.
	logged    uint64          // The last order in the file.
	reached   atomic.Uint64   // The last that is durable.
	appended  uint64
	size      int64
	rewritten int64       // The size just after the last rewrite.
	forgotten int         // Drafts that are in the file, and will not be in the next.
	unsound   atomic.Bool // The file may not match drafts, so the next Sync rewrites it.
	refused   atomic.Bool // The last write failed.
	frame     []byte
}

// Read replays the journal called name. It is whole if it exists and holds nothing but sound frames.
func Read(fsys disk.FS, name string) (drafts []*Replayed, lastOrder uint64, whole bool, err error) {
	data, err := readAll(fsys, name)
	if err != nil {
		return nil, 0, false, err
	}
	sound := 0
	for frame, rest := nextFrame(data); frame != nil; frame, rest = nextFrame(rest) {
		sound += len(frame)
	}
	drafts, lastOrder, err = Replay(data)
	return drafts, lastOrder, data != nil && sound == len(data), err
}

// readAll returns nil if there is no journal.
func readAll(fsys disk.FS, name string) ([]byte, error) {
	file, err := sectors.Open(fsys, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, file.Size())
	if _, err := io.ReadFull(io.NewSectionReader(file, 0, file.Size()), data); err != nil {
		return nil, err
	}
	return data, nil
}

// Resume replaces the journal called name with one that holds drafts. If the
// disk refuses, so does each later call until it succeeds: files stay readable.
func Resume(fsys disk.FS, name string, drafts []*Draft, lastOrder uint64) *Journal {
	j := &Journal{disk: fsys, name: name, drafts: map[uint64]*Draft{}, unwritten: map[uint64]bool{}}
	j.order.Store(lastOrder)
	for _, draft := range drafts {
		j.drafts[draft.Id] = draft
	}
	_ = j.rewrite()
	return j
}

// Begin records a new draft. From now on only Append may change it.
func (j *Journal) Begin(draft *Draft) error {
	j.lock()
	defer j.mu.Unlock()
	draft.Order = j.order.Add(1)
	draft.sumAfresh()
	if err := j.write(&Entry{Id: draft.Id, Whole: draft}); err != nil {
		return err
	}
	j.drafts[draft.Id], j.logged = draft, draft.Order
	return nil
}

// Adopt brings back a whole draft that the journal had lost. It comes before all others,
// which may be edits of it. If the disk is full, it waits in memory: see Insist.
func (j *Journal) Adopt(draft *Draft) {
	j.lock()
	defer j.mu.Unlock()
	draft.sumAfresh()
	j.adopt(draft)
}

func (j *Journal) adopt(draft *Draft) {
	if j.write(&Entry{Id: draft.Id, Whole: draft}) != nil {
		j.keepUnwritten(draft.Id)
	}
	j.drafts[draft.Id] = draft
}

func (j *Journal) keepUnwritten(id uint64) {
	j.unwritten[id] = true
	j.unsound.Store(true)
}

// Reached says how far the journal is durable. One that is read with a lower last order has lost synced entries.
func (j *Journal) Reached() uint64 { return j.reached.Load() }

// LastOrder is at least the Order of the latest draft.
func (j *Journal) LastOrder() uint64 { return j.order.Load() }

// LastEntry returns the Seq of a draft's latest entry.
func (j *Journal) LastEntry(id uint64) uint64 {
	j.lock()
	defer j.mu.Unlock()
	return j.drafts[id].GetSeq()
}

// Append writes an entry, which then survives a crash of the program, and folds
// it into its draft. After an error the draft is unchanged.
func (j *Journal) Append(entry *Entry) error {
	j.lock()
	defer j.mu.Unlock()
	return j.append(entry, false)
}

// Insist is Append for an entry that a crash may lose. If it cannot be written, it
// and its draft's later entries stay in memory, and the next Sync rewrites the file.
func (j *Journal) Insist(entry *Entry) {
	j.lock()
	defer j.mu.Unlock()
	_ = j.append(entry, true)
}

func (j *Journal) append(entry *Entry, insist bool) error {
	draft := j.drafts[entry.Id]
	if draft == nil {
		return nil // Forgotten: nothing more about it matters.
	}
	entry.Seq = draft.Seq + 1
	if !j.unwritten[entry.Id] {
		if err := j.write(entry); err != nil && !insist {
			return err
		} else if err != nil {
			j.keepUnwritten(entry.Id)
		}
	}
	draft.fold(entry)
	return nil
}

func (j *Journal) write(entry *Entry) error {
	if j.file == nil {
		if err := j.rewrite(); err != nil {
			return err
		}
	}
	j.frame = appendFrame(j.frame[:0], entry)
	_, err := j.file.WriteAt(j.frame, j.size)
	if j.refused.Store(err != nil); err != nil {
		return err
	}
	j.size += int64(len(j.frame))
	j.appended++
	return nil
}

// Forget leaves a retired draft out of the next rewrite.
func (j *Journal) Forget(id uint64) {
	j.lock()
	defer j.mu.Unlock()
	delete(j.drafts, id)
	j.forgotten++
}

// Sync makes every earlier entry durable. Concurrent calls share an fsync.
func (j *Journal) Sync() error { return j.syncs.Do(j.syncIfChanged) }

func (j *Journal) syncIfChanged() error {
	j.lock()
	wanted := j.appended
	j.mu.Unlock()

	j.syncMu.Lock()
	defer j.syncMu.Unlock()
	j.lock()
	defer j.mu.Unlock()
	if j.synced >= wanted && !j.unsound.Load() {
		return nil
	}
	order := j.order.Add(1)
	if j.unsound.Load() {
		return j.rewrite()
	}
	if j.write(&Entry{Seq: order}) == nil { // A full disk can still sync the rest.
		j.logged = order
	}
	file, appended, logged := j.file, j.appended, j.logged
	j.mu.Unlock()
	err := file.Sync()
	j.mu.Lock()
	if err != nil {
		// Another fsync would prove nothing. Memory has it all, so write it afresh.
		return j.rewrite()
	}
	j.synced = appended
	j.reached.Store(logged)
	return nil
}

// Compact rewrites the journal once it is mostly history.
func (j *Journal) Compact() error {
	return j.rewriteIf(func() bool {
		return j.size >= max(minRewriteSize, 2*j.rewritten) || j.forgotten >= max(minForgotten, len(j.drafts)) ||
			len(j.drafts) == 0 && j.size >= minIdleRewriteSize
	})
}

// Rewrite replaces the file with what memory holds.
func (j *Journal) Rewrite() error { return j.rewriteIf(func() bool { return true }) }

func (j *Journal) rewriteIf(due func() bool) error {
	j.syncMu.Lock()
	defer j.syncMu.Unlock()
	j.lock()
	defer j.mu.Unlock()
	if !due() {
		return nil
	}
	return j.rewrite()
}

func (j *Journal) rewrite() error {
	j.unsound.Store(true)
	temporary, order := j.name+".new", j.order.Load()
	file, err := j.disk.OpenFile(temporary, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	size, err := j.restate(file, order)
	if err == nil {
		err = j.disk.Rename(temporary, j.name)
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	if j.file != nil {
		_ = j.file.Close() // Nothing in it is needed.
	}
	j.file, j.size, j.rewritten, j.forgotten = file, size, size, 0
	clear(j.unwritten)
	if err := j.disk.SyncDir(path.Dir(j.name)); err != nil {
		return err
	}
	j.logged = order
	j.reached.Store(order)
	j.unsound.Store(false)
	return nil
}

func (j *Journal) restate(file disk.File, order uint64) (size int64, err error) {
	out := bufio.NewWriterSize(io.NewOffsetWriter(file, 0), 64<<10)
	write := func(entry *Entry) {
		n, _ := out.Write(appendFrame(nil, entry)) // Flush reports it.
		size += int64(n)
	}
	if order > 0 {
		write(&Entry{Seq: order})
	}
	for _, draft := range oldestFirst(j.drafts) {
		write(&Entry{Id: draft.Id, Whole: draft})
	}
	if err := out.Flush(); err != nil {
		return 0, err
	}
	return size, file.Sync()
}

// Close releases the file without syncing it. The journal must not be used again.
func (j *Journal) Close() error {
	j.lock()
	defer j.mu.Unlock()
	if j.file == nil {
		return nil
	}
	return j.file.Close()
}
