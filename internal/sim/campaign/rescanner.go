package campaign

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"

	"vouch/internal/disk"
)

const rescannerIndex = "index/scan.json"

// rescanner is the usual design, kept for comparison: applications write plain
// files, and a scan uploads whichever has a new size or modification time.
type rescanner struct {
	machine
	online bool
	known  map[string]scanned
}

type scanned struct {
	Size, Mtime int64
	Seq         uint64
}

func startRescanner(m machine) (client, error) {
	c := &rescanner{machine: m, known: map[string]scanned{}}
	for _, dir := range []string{"index", "files", mirror, path.Join(mirror, subdirectory)} {
		if err := m.disk.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
	}
	if data, err := readFile(m.disk, rescannerIndex); err == nil {
		_ = json.Unmarshal(data, &c.known) // Without an index, every file looks new.
	}
	return c, nil
}

func (c *rescanner) wait(context.Context) error {
	if !c.online {
		return errOffline
	}
	if err := errors.Join(c.sendChanges(), c.fetchChanges()); err != nil {
		return err
	}
	index, err := json.Marshal(c.known)
	return errors.Join(err, c.replace(rescannerIndex, index), c.disk.SyncAll())
}

func (c *rescanner) sendChanges() error {
	names, err := c.list()
	if err != nil {
		return err
	}
	for _, name := range names {
		if now := c.scan(name, c.known[name].Seq); now != c.known[name] {
			data, err := readFile(c.disk, path.Join(mirror, name))
			if err != nil {
				return err
			}
			c.servers.save(deviceName, name, data)
			c.known[name] = c.scan(name, c.servers.files()[name].GetSeq())
		}
	}
	for _, name := range slices.Sorted(maps.Keys(c.known)) {
		if !slices.Contains(names, name) {
			c.servers.save(deviceName, name, nil)
			delete(c.known, name)
		}
	}
	return nil
}

func (c *rescanner) fetchChanges() error {
	remote := c.servers.files()
	for _, name := range slices.Sorted(maps.Keys(remote)) {
		if head := remote[name]; head.Seq != c.known[name].Seq {
			if err := c.replace(path.Join(mirror, name), head.data); err != nil {
				return err
			}
			c.known[name] = c.scan(name, head.Seq)
		}
	}
	for name := range c.known {
		if _, alive := remote[name]; !alive && c.unlink(0, name) == nil {
			delete(c.known, name)
		}
	}
	return nil
}

func (c *rescanner) scan(name string, seq uint64) scanned {
	info, err := c.disk.Lstat(path.Join(mirror, name))
	if err != nil {
		return scanned{}
	}
	return scanned{info.Size(), info.ModTime().UnixNano(), seq}
}

func (c *rescanner) replace(name string, data []byte) error {
	return replaceFile(c.disk, name, data)
}

func (c *rescanner) list() (names []string, err error) {
	for _, dir := range []string{"", subdirectory} {
		entries, err := c.disk.ReadDir(path.Join(mirror, dir))
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			if !entry.IsDir() {
				names = append(names, path.Join(dir, entry.Name()))
			}
		}
	}
	return names, nil
}

func (c *rescanner) open(_ process, name string, flags int) (file, error) {
	f, err := c.disk.OpenFile(path.Join(mirror, name), flags, 0o644)
	return plainFile{f}, err
}

func (c *rescanner) rename(_ process, from, to string) error {
	return c.disk.Rename(path.Join(mirror, from), path.Join(mirror, to))
}

func (c *rescanner) touch(name string) error {
	f, err := c.disk.OpenFile(path.Join(mirror, name), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	return errors.Join(f.SetModTime(c.clock()), f.Close())
}

func (c *rescanner) unlink(_ process, name string) error {
	return c.disk.Remove(path.Join(mirror, name))
}
func (c *rescanner) connect(online bool)              { c.online = online }
func (c *rescanner) scrub(ctx context.Context) error  { return c.wait(ctx) }
func (c *rescanner) evict() error                     { return nil }
func (c *rescanner) refill(context.Context) error     { return nil }
func (c *rescanner) isHeld(string) bool               { return false }
func (c *rescanner) accept(string) error              { return nil }
func (c *rescanner) discard(string) error             { return nil }
func (c *rescanner) quarantined() ([]setAside, error) { return nil, nil }
func (c *rescanner) problems() []string               { return nil }
func (c *rescanner) stop() error                      { return nil }

type plainFile struct{ disk.File }

func (f plainFile) size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f plainFile) read(p []byte, offset int64) (int, error) {
	n, err := f.ReadAt(p, offset)
	if errors.Is(err, io.EOF) {
		return n, nil
	}
	return n, err
}

func (f plainFile) write(p []byte, offset int64, _ bool) error {
	_, err := f.WriteAt(p, offset)
	return err
}

func (f plainFile) truncate(size int64) error { return f.Truncate(size) }
func (plainFile) pageIn(int64) error          { return nil }
func (f plainFile) sync() error               { return f.Sync() }
func (f plainFile) flush(bool) error          { return nil }
func (f plainFile) release()                  { _ = f.Close() }

func readFile(fsys disk.FS, name string) ([]byte, error) {
	f, err := fsys.OpenFile(name, os.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	return readAll(plainFile{f})
}

// replaceFile puts a new inode at name.
func replaceFile(fsys disk.FS, name string, data []byte) error {
	const temporary = "replacement"
	f, err := fsys.OpenFile(temporary, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o644)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(data, 0)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return fsys.Rename(temporary, name)
}

func (c *rescanner) mkdir(name string) error { return c.disk.Mkdir(path.Join(mirror, name), 0o755) }
