package files

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"os"
	"slices"
	"time"

	"vouch/internal/device/patient"
	"vouch/internal/wire"
)

// A rename, a deletion or a return to earlier content leaves nothing on the disk that a rebuild
// could tell from being out of date. So the ops that do not leave at once are also listed outside
// the index, one to a line. The list is never sent: it only says what a lost index undid (undone.go).
const (
	waitingName    = "waiting"
	waitingVersion = 1
	// Until then an op is taken to be on its way, so a connected device rarely writes the list.
	waitingAfter = time.Second
)

// waitingOp is a line of the list.
type waitingOp struct {
	Version    int // Absent from the first lists, which are of version 1.
	Folder     uint64
	ID         []byte
	Verb       wire.Op_Verb
	Kind       wire.Kind
	Path, From []byte // In the folder.
	Size       uint64
	Hashes     []byte // As in contentKey.
	Target     []byte
}

// waitingList is guarded by roundMu.
type waitingList struct {
	listedUpTo map[*folder]uint64 // By position. Nil until an earlier run's list has been removed.
	lines      int
}

// listWaiting brings the list up to date. If the disk refuses, the next round tries again.
func (c *Core) listWaiting() {
	l := &c.waiting
	var spent bool
	c.locked(func() {
		left := 0
		for f, last := range l.listedUpTo {
			left += f.opsUpTo(last)
		}
		spent = !c.inDoubt() && (l.listedUpTo == nil || l.lines > 4*left)
	})
	if spent {
		if err := c.cfg.Disk.Remove(waitingName); err != nil && !isAbsence(err) {
			return
		}
		l.listedUpTo, l.lines = map[*folder]uint64{}, 0
	} else if l.listedUpTo == nil { // A rebuild has yet to read it.
		l.listedUpTo, l.lines = map[*folder]uint64{}, 1
	}
	for _, f := range c.allFolders() {
		lines, last := c.describeWaiting(f, l.listedUpTo[f])
		if len(lines) == 0 || c.appendLines(waitingName, lines) == nil {
			l.listedUpTo[f], l.lines = last, l.lines+len(lines)
		}
	}
}

func (f *folder) opsUpTo(position uint64) int {
	count, _ := slices.BinarySearchFunc(f.queue, position+1, func(o *op, position uint64) int { return cmp.Compare(o.position, position) })
	return count
}

// describeWaiting returns the lines for the overdue ops after a position, and the last one's position.
func (c *Core) describeWaiting(f *folder, after uint64) (lines [][]byte, last uint64) {
	var ops []*op
	c.locked(func() {
		for _, o := range f.queue[f.opsUpTo(after):] {
			if c.connected.Load() && !c.closed && time.Since(o.saved) < waitingAfter {
				break
			}
			// A new file's bytes speak for themselves.
			if after = o.position; o.Op.Verb != wire.Op_CREATE || o.Op.Content.GetSize() == 0 {
				ops = append(ops, o)
			}
		}
	})
	inChunks(c, ops, func(o *op) {
		k := keyOf(o.Op.Content)
		w := waitingOp{
			Version: waitingVersion, Folder: f.Id, ID: o.Op.Id, Verb: o.Op.Verb, Kind: o.Op.Kind, Path: []byte(c.pathWithin(f, o.Op.Place, whereabouts)),
			Size: k.size, Hashes: k.hashes[:], Target: o.Op.Content.GetLinkTarget(),
		}
		if o.From != nil {
			w.From = []byte(c.pathWithin(f, o.From, whereabouts))
		}
		line, _ := json.Marshal(w) // It has no way to fail.
		lines = append(lines, line)
	})
	return lines, after
}

// readWaiting leaves out the lines that a crash or rot has spoilt, and those of a later version.
func (c *Core) readWaiting(f *folder) (ops []waitingOp, _ error) {
	lines, err := c.readLines(waitingName)
	for _, line := range lines {
		if w := (waitingOp{}); json.Unmarshal(line, &w) == nil && w.Version <= waitingVersion && w.Folder == f.Id && len(w.ID) == wire.IDSize && len(w.Hashes) == wire.HashSize {
			ops = append(ops, w)
		}
	}
	return ops, err
}

// readLines returns none for a file that is not there.
func (c *Core) readLines(name string) ([][]byte, error) {
	file, err := patient.Open(c.cfg.Disk, name)
	if isAbsence(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.NewSectionReader(file, 0, file.Size()))
	return bytes.FieldsFunc(data, func(r rune) bool { return r == '\n' }), err
}

// appendLines is durable on return. It starts a line of its own, in case the last was cut short.
func (c *Core) appendLines(name string, lines [][]byte) error {
	file, err := c.cfg.Disk.OpenFile(name, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	_, err = file.WriteAt(slices.Concat([]byte("\n"), bytes.Join(lines, []byte("\n")), []byte("\n")), info.Size())
	if err = errors.Join(err, file.Sync()); err == nil && info.Size() == 0 {
		err = c.cfg.Disk.SyncDir(".")
	}
	return err
}
