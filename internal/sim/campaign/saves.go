package campaign

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"

	"vouch/internal/wire"
)

const (
	pageSize     = 4096
	subdirectory = "docs"
)

var errKilled = errors.New("the application was killed")

// pattern is one way in which applications change the file called name, which holds old.
type pattern struct {
	name string
	run  func(r *round, name string, old []byte) error
}

// savePatterns each write something. They never read first, so damage is still there when they do.
var savePatterns = []pattern{
	{"new", func(r *round, _ string, old []byte) error {
		return r.writeWhole(r.freshName(), r.bytes(len(old)))
	}},
	{"truncate and write", func(r *round, name string, old []byte) error {
		return r.writeWhole(name, r.bytes(r.near(len(old))))
	}},
	{"temporary and rename", func(r *round, name string, old []byte) error {
		temporary := r.freshName() + ".tmp"
		if err := r.writeWhole(temporary, r.bytes(r.near(len(old)))); err != nil {
			return err
		}
		return r.rename(temporary, name)
	}},
	{"move away and create", func(r *round, name string, old []byte) error {
		backup := r.freshName() + ".old"
		r.check.moving(name, backup)
		r.stopwatch.stop() // Until the new file is open.
		defer r.stopwatch.resume()
		if err := r.rename(name, backup); err != nil {
			return err
		}
		if err := r.writeWhole(name, r.bytes(r.near(len(old)))); err != nil {
			return err
		}
		return r.unlink(backup)
	}},
	{"in place", func(r *round, name string, old []byte) error {
		return r.save(name, os.O_RDWR, old, func(w *writer) {
			for range 1 + r.random.IntN(3) {
				at := r.random.IntN(len(old))
				w.write(r.bytes(min(len(old)-at+8, 8+r.random.IntN(2*pageSize))), at, false)
			}
		})
	}},
	{"append", func(r *round, name string, old []byte) error {
		return r.save(name, os.O_WRONLY|os.O_APPEND, old, func(w *writer) {
			for range 2 {
				w.write(r.bytes(8+r.random.IntN(2*pageSize)), len(w.data), false)
			}
		})
	}},
	{"mapped", func(r *round, name string, old []byte) error {
		return r.save(name, os.O_RDWR, old, func(w *writer) {
			for range 2 {
				at := r.random.IntN(len(old)) / pageSize * pageSize
				w.write(r.bytes(min(pageSize, len(old)-at)), at, true)
			}
		})
	}},
	{"shorten and extend", func(r *round, name string, old []byte) error {
		return r.save(name, os.O_RDWR, old, func(w *writer) {
			w.truncate(len(old) - r.random.IntN(len(old)/2))
			w.write(r.bytes(8+r.random.IntN(pageSize)), len(w.data)+r.random.IntN(pageSize), false)
		})
	}},
}

// launderings are what turns damage into an edit in the eyes of a scanner.
var launderings = []pattern{
	{"touch", func(r *round, name string, _ []byte) error { return r.client.touch(name) }},
	{"rename", func(r *round, name string, _ []byte) error {
		to := r.freshName()
		r.check.moving(name, to)
		return r.rename(name, to)
	}},
	{"copy", func(r *round, name string, _ []byte) error {
		data, err := r.read(name)
		if err != nil {
			return err
		}
		return r.writeWhole(r.freshName(), data)
	}},
	{"read and save", func(r *round, name string, _ []byte) error {
		data, err := r.read(name)
		if err != nil {
			return err
		}
		return r.writeWhole(name, append(data, r.bytes(8)...))
	}},
}

var deletion = pattern{"delete", func(r *round, name string, _ []byte) error {
	if len(r.files) == 1 {
		return nil
	}
	return r.unlink(name)
}}

var (
	allPatterns  = slices.Concat(savePatterns, launderings, []pattern{deletion})
	editPatterns = savePatterns[4:] // They keep most of the old bytes.
)

// writer is an application with a file open. After its first error it does nothing more.
type writer struct {
	*round
	file   file
	data   []byte
	stages digests
	err    error
}

func (w *writer) do(next []byte, call func() error) {
	if w.err == nil {
		w.err = w.step()
	}
	if w.err == nil {
		stage := digestOf(next)
		w.data, w.check.unfinished[stage], w.stages[stage] = next, true, true
		w.err = call()
		w.failedWrite = w.failedWrite || w.err != nil
	}
}

func (w *writer) write(p []byte, offset int, mapped bool) {
	next := make([]byte, max(len(w.data), offset+len(p)))
	copy(next, w.data)
	copy(next[offset:], p)
	for end := (offset/wire.BlockSize + 1) * wire.BlockSize; end < offset+len(p); end += wire.BlockSize {
		part := slices.Concat(next[:end], w.data[min(end, len(w.data)):])
		w.check.unfinished[digestOf(part)] = true // A write is not atomic across blocks.
	}
	w.do(next, func() error { return w.file.write(p, int64(offset), mapped) })
}

func (w *writer) truncate(size int) {
	w.do(w.data[:size], func() error { return w.file.truncate(int64(size)) })
}

func (r *round) save(name string, flags int, old []byte, edit func(*writer)) error {
	if err := r.step(); err != nil {
		return err
	}
	r.check.unfinished[digestOf(old)] = true
	r.check.mayBe(name)
	w := &writer{round: r, data: old, stages: digests{digestOf(old): true}}
	defer func() { maps.Copy(r.check.abandoned, w.stages) }()
	f, err := r.client.open(r.writer(), name, flags)
	if err != nil {
		return err
	}
	defer f.release()
	r.stopwatch.resume()
	w.file = f
	edit(w)
	if r.fsync && w.err == nil {
		w.err = errors.Join(r.step(), f.sync())
	}
	if w.err == nil {
		w.err = r.step()
	}
	if w.err != nil {
		// An application that met an error closes its file like any other.
		if killed := errors.Is(w.err, errKilled); !killed && !r.failedWrite && r.medium.Running() {
			r.check.closing(name, w.data)
		}
		return errors.Join(w.err, f.flush(errors.Is(w.err, errKilled)))
	}
	r.check.closing(name, w.data)
	if err := f.flush(false); err != nil {
		return err
	}
	r.check.closed(name, w.data, r.fsync)
	if r.files[name] = w.data; r.fsync {
		clear(w.stages)
	}
	_ = r.step() // A fault may come between the close and the release.
	return nil
}

func (r *round) writeWhole(name string, data []byte) error {
	return r.save(name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, []byte{}, func(w *writer) {
		half := 1 + r.random.IntN(len(data)-1)
		w.write(data[:half], 0, false)
		w.write(data[half:], half, false)
	})
}

func (r *round) rename(from, to string) error {
	if err := r.step(); err != nil {
		return err
	}
	r.check.renaming(from, to)
	// The process that last opened a file is the one that renames it.
	if err := r.client.rename(r.processes.latest(), from, to); err != nil {
		return err
	}
	r.check.became(from, nil, !r.check.fragile)
	r.check.became(to, r.files[from], !r.check.fragile)
	r.files[to] = r.files[from]
	delete(r.files, from)
	return nil
}

func (r *round) unlink(name string) error {
	if err := r.step(); err != nil {
		return err
	}
	r.check.became(name, nil, false)
	if err := r.client.unlink(r.processes.brief(), name); err != nil {
		return err
	}
	r.check.became(name, nil, !r.check.fragile)
	delete(r.files, name)
	return nil
}

func (r *round) read(name string) ([]byte, error) {
	data, err := r.readUnchecked(name)
	if err == nil {
		r.check.read(name, data)
	}
	return data, err
}

func (r *round) readUnchecked(name string) ([]byte, error) {
	return r.readAs(r.processes.brief(), name)
}

func (r *round) readAs(by process, name string) ([]byte, error) {
	f, err := r.client.open(by, name, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	return readAll(f)
}

// readAll reads a file and closes it.
func readAll(f file) ([]byte, error) {
	defer f.release()
	size, err := f.size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	n, err := f.read(data, 0)
	return data[:n], errors.Join(err, f.flush(false))
}

func (e *episode) freshName() string {
	e.names++
	return path.Join([]string{"", subdirectory}[e.random.IntN(2)], fmt.Sprintf("file%d.bin", e.names))
}

func (e *episode) bytes(n int) []byte {
	data := make([]byte, n)
	_, _ = e.source.Read(data)
	return data
}

// near keeps a file in its class of size.
func (e *episode) near(size int) int { return max(16, size-size/16+e.random.IntN(size/8+1)) }
