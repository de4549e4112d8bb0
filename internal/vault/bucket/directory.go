package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"vouch/internal/disk"
)

// directory is never created here, and is opened for each call: one that is not mounted is an outage.
type directory string

func (d directory) within(ctx context.Context, do func(*os.Root) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	root, err := os.OpenRoot(string(d))
	if err != nil {
		return err
	}
	defer root.Close()
	if err := do(root); err != nil {
		return fmt.Errorf("%s: %w", d, err)
	}
	return nil
}

// Put writes under the final name, since no listing would show what a crash left under another.
func (d directory) Put(ctx context.Context, name string, data []byte) error {
	return d.within(ctx, func(root *os.Root) error {
		if err := root.MkdirAll(path.Dir(name), 0o700); err != nil {
			return err
		}
		file, err := root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
		if err != nil {
			return err
		}
		disk.GiveToOwner(root, name)
		_, err = file.Write(data)
		if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
			_ = root.Remove(name) // On a full disk it would only take room.
		}
		for dir := name; err == nil && dir != "."; {
			dir = path.Dir(dir)
			err = syncDir(root, dir)
		}
		return err
	})
}

func syncDir(root *os.Root, name string) error {
	dir, err := root.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (d directory) Get(ctx context.Context, name string, offset, length int64) (data []byte, err error) {
	err = d.within(ctx, func(root *os.Root) error {
		file, err := root.Open(name)
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s: %w", name, ErrAbsent)
		} else if err != nil {
			return err
		}
		defer file.Close()
		info, err := file.Stat()
		if err != nil {
			return err
		}
		data = make([]byte, max(0, min(length, info.Size()-offset)))
		_, err = io.ReadFull(io.NewSectionReader(file, offset, length), data)
		return err
	})
	return data, err
}

func (d directory) List(ctx context.Context, dir, after string, limit int) ([]Object, error) {
	l := listing{after: after, limit: limit}
	err := d.within(ctx, func(root *os.Root) error { return l.walk(root.FS(), dir) })
	return l.objects, err
}

type listing struct {
	after   string
	limit   int
	objects []Object
}

// walk enters only the directories that can have a name to list.
func (l *listing) walk(root fs.FS, dir string) error {
	entries, err := fs.ReadDir(root, dir)
	if err != nil {
		return unlessGone(err)
	}
	slices.SortFunc(entries, func(a, b fs.DirEntry) int { return strings.Compare(inOrder(a), inOrder(b)) })
	for _, entry := range entries {
		var info fs.FileInfo
		switch name := dir + "/" + inOrder(entry); {
		case len(l.objects) == l.limit:
			return nil
		case entry.IsDir() && (name > l.after || strings.HasPrefix(l.after, name)):
			err = l.walk(root, path.Clean(name))
		case entry.Type().IsRegular() && name > l.after:
			if info, err = entry.Info(); err == nil {
				l.objects = append(l.objects, Object{name, info.Size()})
			}
		}
		if unlessGone(err) != nil {
			return err
		}
	}
	return nil
}

// inOrder sorts a directory where the names beneath it do.
func inOrder(entry fs.DirEntry) string {
	if entry.IsDir() {
		return entry.Name() + "/"
	}
	return entry.Name()
}

func unlessGone(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (d directory) Delete(ctx context.Context, name string) error {
	return d.within(ctx, func(root *os.Root) error {
		if err := unlessGone(root.Remove(name)); err != nil {
			return err
		}
		err := unlessGone(syncDir(root, path.Dir(name)))
		_ = root.Remove(path.Dir(name)) // If it is empty.
		return err
	})
}
