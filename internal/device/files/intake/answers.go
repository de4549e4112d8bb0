package intake

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"vouch/internal/device/rules/database"
	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/plan"
	"vouch/internal/device/vfs"
	"vouch/internal/wire"
)

// maxFile is the size from which the log's copy of a file costs more than an early answer gains.
const maxFile = 128 << 10

// directory has had no change but those that the intake has seen.
type directory struct {
	vfs.Foreseen
	added map[string]bool
}

// file has had only its maker's appends.
type file struct {
	attr       vfs.Attr
	directory  vfs.Node
	path       string
	name       string
	by         *writer
	isOpen     bool
	isMappable bool
}

// isFree reports a name that the core would find absent, and let a program have. Mercurial's lock is denied to some.
func (d *directory) isFree(name string) bool {
	if d == nil || d.added[name] || strings.HasPrefix(name, ".vouch") || name == "wlock" || len(name) > wire.MaxNameBytes || wire.CheckName([]byte(name)) != nil {
		return false
	}
	if len(d.Cookies) == 0 {
		return true
	}
	_, isTaken := slices.BinarySearch(d.Cookies, plan.CookieOf(name))
	return !isTaken
}

// foresee returns a directory in which calls may be answered early, or nil. It begins a run if need be.
func (in *Intake) foresee(node vfs.Node) *directory {
	if in.log.size >= maxLogBytes || in.names >= maxNames || len(in.hired) >= maxWriters {
		in.forget(context.Background())
	}
	if d := in.directories[node]; d != nil || in.rest > 0 || in.mending.isNeeded.Load() || time.Now().Before(in.calmAt) {
		return d
	}
	if !in.running.Swap(true) {
		in.workers.Go(in.replay)
	}
	if in.changing.Load() > 0 { // Any later change finds the run, and waits for the gate.
		return nil
	}
	in.drain(context.Background())
	foreseen, ok := in.core.Foresee(node)
	if !ok {
		in.beginRest()
		return nil
	}
	in.directories[node], in.names = &directory{foreseen, map[string]bool{}}, in.names+1
	return in.directories[node]
}

// name describes the call that makes something in a directory.
func (in *Intake) name(d *directory, name string, made kind, mode fs.FileMode) *call {
	var random [8]byte
	_, _ = io.ReadFull(in.cfg.Random, random[:]) // The core stops the client if that fails.
	c := &call{directory: d.Attr.Node, name: name}
	c.header = header{Kind: made, Node: vfs.Node(in.numbers.Add(1)), Inode: binary.BigEndian.Uint64(random[:]) | 2, Parent: d.Attr.Inode, Mode: mode.Perm()}
	c.text = []byte(d.Path + "/" + name)
	return c
}

// made returns what such a call has made.
func (in *Intake) made(d *directory, c *call, kind fs.FileMode) vfs.Attr {
	now := time.Unix(0, c.At)
	d.added[c.name], d.Attr.Mtime, d.Attr.Ctime, in.names = true, now, now, in.names+1
	return vfs.Attr{Node: c.Node, Inode: c.Inode, Mode: kind | c.Mode, Links: 1, Mtime: now, Ctime: now}
}

// record reports whether a call is in the log, or will be with the next if it needs no answer. by is nil for a call of no known program.
func (in *Intake) record(c *call, by *writer) bool {
	if in.spoiled.Load() {
		return false
	}
	if by != nil {
		in.logPrograms(by)
		c.Process, c.cast = by.id(), by.cast
	}
	if in.log.file == nil {
		in.queue.reached.Store(0)
	}
	c.At, c.Reached = in.cfg.Clock().UnixNano(), in.queue.reached.Load()
	if in.log.add(&c.frame); c.Kind != released && in.log.write() != nil {
		in.spoiled.Store(true)
		in.beginRest()
		return false
	}
	return true
}

// take reports whether a call may be answered.
func (in *Intake) take(c *call, by *writer) bool {
	if !in.record(c, by) {
		return false
	}
	if c.Kind == wrote {
		c.text = bytes.Clone(c.text)
	}
	in.push(c)
	return true
}

func (in *Intake) push(c *call) {
	in.programs.lag(c.cast, 1)
	in.queue.push(c)
}

// nameDirectly leaves the gate for a call in which the core gives out a name. done takes the directory's new times.
func (in *Intake) nameDirectly(node vfs.Node, name string) (done func()) {
	in.changing.Add(1)
	d := in.directories[node]
	if d != nil && d.added[name] { // The call may open a file that is in the log.
		in.spoiled.Store(true)
	}
	if in.handOver(0); d == nil {
		return func() { in.changing.Add(-1) }
	}
	return func() {
		defer in.changing.Add(-1)
		attr, err := in.core.GetAttr(node)
		in.lock()
		defer in.leave()
		if d.added[name], d.Attr = true, attr; err != nil {
			in.spoiled.Store(true)
		}
	}
}

// LookupFor answers a writer's absences.
func (in *Intake) LookupFor(p vfs.Process, node vfs.Node, name string, again bool) (vfs.Attr, bool, error) {
	if in.running.Load() {
		in.lock()
		if w := in.writers[p]; w != nil && !again && in.directories[node].isFree(name) && in.rest == 0 {
			defer in.leave()
			in.push(&call{frame: frame{header: header{Kind: lookedUp, Process: p}}, directory: node, name: name, cast: w.cast})
			return vfs.Attr{}, true, syscall.ENOENT
		}
		in.handOver(0)
	}
	return in.core.LookupFor(p, node, name, again)
}

// Mkdir goes on with a run.
func (in *Intake) Mkdir(node vfs.Node, name string, mode fs.FileMode) (vfs.Attr, error) {
	if in.lock(); len(in.writers) > 0 && in.rest == 0 {
		if d := in.foresee(node); d.isFree(name) && strings.Count(d.Path, "/") <= wire.MaxDepth/2 {
			if c := in.name(d, name, madeDirectory, mode); in.take(c, nil) {
				defer in.leave()
				attr := in.made(d, c, fs.ModeDir)
				in.directories[c.Node] = &directory{vfs.Foreseen{Attr: attr, Path: string(c.text)}, map[string]bool{}}
				return attr, nil
			}
		}
	}
	defer in.nameDirectly(node, name)()
	if err := in.mend(); err != nil {
		return vfs.Attr{}, err
	}
	return in.core.Mkdir(node, name, mode)
}

// Symlink only takes a name.
func (in *Intake) Symlink(node vfs.Node, name, target string) (vfs.Attr, error) {
	in.lock()
	defer in.nameDirectly(node, name)()
	if err := in.mend(); err != nil {
		return vfs.Attr{}, err
	}
	return in.core.Symlink(node, name, target)
}

// admit returns the program and the directory of a new file that may be logged. One that may be a log is the core's.
func (in *Intake) admit(p vfs.Process, node vfs.Node, name string, flags int) (*writer, *directory) {
	count, _ := in.creates.Get(p)
	in.creates.Add(p, count+1)
	if !in.running.Load() && time.Since(in.createdAt) > time.Second {
		in.rest, in.lastRest = 0, 0
	}
	if in.createdAt, in.rest = time.Now(), max(in.rest-1, 0); count < firstCreates || in.rest > 0 || flags&syscall.O_ACCMODE == os.O_RDONLY || finished.SignsOf(name, flags&os.O_APPEND != 0) != 0 {
		return nil, nil
	}
	if in.writers[p] == nil && !in.isInRoutine(p) {
		return nil, nil
	}
	if d := in.foresee(node); d.isFree(name) {
		return in.lookAt(p), d
	}
	return nil, nil
}

// Create waits for the core unless the program's last file is in the log: a restart would hold that for want of news of this one.
func (in *Intake) Create(p vfs.Process, node vfs.Node, name string, flags int, mode fs.FileMode) (vfs.Attr, vfs.Handle, error) {
	in.lock()
	w, d := in.admit(p, node, name, flags)
	if w == nil {
		delete(in.writers, p)
		defer in.nameDirectly(node, name)()
		if err := in.mend(); err != nil {
			return vfs.Attr{}, 0, err
		}
		return in.core.Create(p, node, name, flags, mode)
	}
	c := in.name(d, name, madeFile, mode)
	c.Flags = int32(flags)
	f := &file{directory: node, path: string(c.text), name: name, by: w, isOpen: true, isMappable: flags&os.O_RDWR != 0}
	if w.logged != nil && in.take(c, w) {
		defer in.leave()
		in.earn(1)
		f.attr, in.files[c.Node] = in.made(d, c, 0), f
		return f.attr, vfs.Handle(c.Node), nil
	}
	in.earn(-firstCost)
	return in.createFirst(p, c, f)
}

// createFirst leaves the gate, and logs the file once the core has it.
func (in *Intake) createFirst(p vfs.Process, c *call, f *file) (attr vfs.Attr, h vfs.Handle, err error) {
	done := in.nameDirectly(c.directory, c.name)
	if err = in.mend(); err == nil {
		attr, h, err = in.core.CreateAs(vfs.Numbers{Node: c.Node, Inode: c.Inode}, p, c.directory, c.name, int(c.Flags), c.Mode)
	}
	if done(); errors.Is(err, syscall.EEXIST) {
		defer in.Exclude()()
		return in.core.Create(p, c.directory, c.name, int(c.Flags), c.Mode)
	}
	in.lock()
	defer in.leave()
	if err == nil && in.writers[p] == f.by && in.record(c, f.by) {
		f.attr, in.files[c.Node] = attr, f
	}
	return attr, h, err
}

func (f *file) call(made kind) *call {
	return &call{frame: frame{header: header{Kind: made, Node: f.attr.Node, Offset: f.attr.Size}}, directory: f.directory, name: f.name}
}

// open returns, with the gate held, a file that is the intake's to answer for. Otherwise the core has caught up, and the error is that of a file which it has refused.
func (in *Intake) open(h vfs.Handle, answers func(*file) bool) (_ *file, err error) {
	if !in.running.Load() && !in.mending.hasBroken.Load() {
		return nil, nil
	}
	in.lock()
	if f := in.files[vfs.Node(h)]; f != nil && f.isOpen && answers(f) {
		return f, nil
	}
	if in.handOver(vfs.Node(h)); in.mending.hasBroken.Load() {
		in.lock()
		defer in.leave()
		err = in.broken[h]
	}
	return nil, err
}

// Write takes appends. The core must look at the program that copies a database.
func (in *Intake) Write(ctx context.Context, p vfs.Process, h vfs.Handle, data []byte, offset int64) error {
	var c *call
	f, err := in.open(h, func(f *file) bool {
		c = f.call(wrote)
		c.text = data
		isAppend := p == f.by.id() && offset == f.attr.Size && len(data) > 0 && offset+int64(len(data)) <= maxFile && in.log.size < maxLogBytes
		return isAppend && (offset > 0 || database.HeaderOf(data) == nil && f.by.isInRoutine()) && in.take(c, f.by)
	})
	if f != nil {
		defer in.leave()
		f.attr.Size, f.attr.Mtime, f.attr.Ctime = offset+int64(len(data)), time.Unix(0, c.At), time.Unix(0, c.At)
		return nil
	} else if err != nil {
		return err
	}
	return in.core.Write(ctx, p, h, data, offset)
}

// Flush takes only a close that the maker asked for. The look at a program that is ending goes to the core at once.
func (in *Intake) Flush(h vfs.Handle, closer vfs.Closer) error {
	f, err := in.open(h, func(f *file) bool {
		if closer.Process != f.by.id() || closer.Status.State != finished.Running {
			return false
		}
		c := f.call(closed)
		c.closer = &closer
		f.by.noteClose(closer.Status)
		return in.take(c, f.by)
	})
	if f != nil {
		in.leave()
		return nil
	} else if err != nil {
		return err
	}
	return in.core.Flush(h, closer)
}

// Release has no answer to wait for.
func (in *Intake) Release(h vfs.Handle) {
	switch f, err := in.open(h, func(f *file) bool { return in.take(f.call(released), f.by) }); {
	case f != nil:
		f.isOpen = false
		in.leave()
	case err != nil:
		in.lock()
		defer in.leave()
		delete(in.broken, h)
		in.mending.hasBroken.Store(len(in.broken) > 0)
	default:
		in.core.Release(h)
	}
}

// attrOf returns nil for a node on which no call can be in the queue.
func (in *Intake) attrOf(node vfs.Node) *vfs.Attr {
	if f := in.files[node]; f != nil {
		return &f.attr
	} else if d := in.directories[node]; d != nil {
		return &d.Attr
	}
	return nil
}

// SetAttr takes modes and times.
func (in *Intake) SetAttr(ctx context.Context, p vfs.Process, node vfs.Node, change vfs.Change) (vfs.Attr, error) {
	if in.running.Load() {
		in.lock()
		if attr := in.attrOf(node); attr != nil && change.Size == nil && (p == 0 || in.writers[p] != nil) && in.log.size < maxLogBytes && in.change(attr, in.writers[p], change) {
			defer in.leave()
			return *attr, nil
		}
		in.handOver(node)
	}
	return in.core.SetAttr(ctx, p, node, change)
}

func (in *Intake) change(attr *vfs.Attr, by *writer, change vfs.Change) bool {
	c, next := &call{frame: frame{header: header{Kind: changed, Node: attr.Node, Inode: attr.Inode}}}, *attr
	if f := in.files[attr.Node]; f != nil {
		c.text, c.cast = []byte(f.path), f.by.cast // Its save must not be judged first.
	} else {
		c.text = []byte(in.directories[attr.Node].Path)
	}
	if c.SetsMode = change.Mode != nil; c.SetsMode {
		c.Mode = change.Mode.Perm()
		next.Mode = attr.Mode.Type() | c.Mode
	}
	if c.SetsMtime = change.Mtime != nil; c.SetsMtime {
		c.MtimeNs = int64(change.Mtime.Sub(time.Unix(0, 0))) // Unlike UnixNano, Sub saturates.
		next.Mtime = time.Unix(0, c.MtimeNs)
	}
	if by != nil && by.logged == nil || !in.take(c, by) {
		return false
	}
	next.Ctime = time.Unix(0, c.At)
	*attr = next
	return true
}

// GetAttr is asked of a directory after each new name in it.
func (in *Intake) GetAttr(node vfs.Node) (vfs.Attr, error) {
	if in.running.Load() {
		in.lock()
		if attr := in.attrOf(node); attr != nil {
			defer in.leave()
			return *attr, nil
		}
		in.leave()
	}
	return in.core.GetAttr(node)
}

// MayBeMapped is false of what is open only for writing.
func (in *Intake) MayBeMapped(node vfs.Node) bool {
	if in.running.Load() {
		in.lock()
		if f := in.files[node]; in.attrOf(node) != nil {
			defer in.leave()
			return f != nil && f.isOpen && f.isMappable
		}
		in.leave()
	}
	return in.core.MayBeMapped(node)
}

// Forget ends what is known of a node, since the core gives what it has forgotten a new number.
func (in *Intake) Forget(node vfs.Node, lookups uint64) {
	if in.running.Load() {
		in.lock()
		if in.attrOf(node) != nil {
			in.spoiled.Store(true)
			in.handOver(0)
		} else {
			in.leave()
		}
	}
	in.core.Forget(node, lookups)
}

// Refusal is not asked in a run, which began only once the core had none.
func (in *Intake) Refusal(deletes bool) syscall.Errno {
	if !in.queue.isEmpty() && !in.spoiled.Load() {
		return 0
	}
	return in.core.Refusal(deletes)
}
