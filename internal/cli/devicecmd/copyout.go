package devicecmd

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"vouch/internal/device/rules/report"
	"vouch/internal/device/store/quarantine"
)

// homeOf returns where an item would be restored to, or says why it must be given another place.
func homeOf(item quarantine.Item, there report.Occupant, device target) (string, error) {
	home := device.mounted(item.Path)
	switch link := device.linkAbove(item.Path); {
	case item.IsFragment():
		return "", fmt.Errorf("it holds only the damaged parts of %s, so it cannot replace it: copy it elsewhere with --to", item.Path)
	case item.IsUnsound():
		return "", fmt.Errorf("some of its bytes are not what was written, so it cannot replace %s: copy it elsewhere with --to", item.Path)
	case !filepath.IsLocal(item.Path):
		return "", errors.New("its old name is not known: choose one with --to")
	case item.Homeless:
		return "", fmt.Errorf("this device cannot tell which of its folders, if any, %s was in: choose a place with --to", item.Path)
	case link != "":
		return "", fmt.Errorf("%s is now a symbolic link, which may lead out of the folder: choose a place with --to", link)
	case isDirectory(item.File) && exists(home):
		return "", fmt.Errorf("%s already exists: choose another place with --to", home)
	case there.OnlyHere:
		return "", fmt.Errorf("%s does not sync, so no history would keep what it holds now: choose another place with --to", item.Path)
	case there.Time.After(item.Time):
		return "", fmt.Errorf("%s has saved %s since this was set aside: choose another place with --to", there.Author, item.Path)
	}
	return home, nil
}

// copyOut copies a file, a link or a tree. A file arrives whole or not at all, and only if it has the item's sum.
func copyOut(item quarantine.Item, destination string) (err error) {
	source := item.File
	defer func() {
		if errors.Is(err, quarantine.ErrChanged) {
			err = fmt.Errorf("%w, so it was not restored. What is left is at %s", err, source)
		}
	}()
	if err := os.MkdirAll(filepath.Dir(destination), 0o777); err != nil {
		return err
	}
	if isDirectory(source) {
		return os.CopyFS(destination, os.DirFS(source))
	}
	if link, err := os.Readlink(source); err == nil {
		if err := item.Sum.Check(strings.NewReader(link)); err != nil {
			return err
		}
		return os.Symlink(link, destination)
	}
	kept, err := os.Open(source)
	if err != nil {
		return err
	}
	defer kept.Close()
	// Every folder ignores this name, since the file may be one that must not leave. It is short, since the other may be the longest.
	pending, err := os.OpenFile(filepath.Join(filepath.Dir(destination), ".#"+rand.Text()+".tmp"), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	if old, statErr := os.Lstat(destination); statErr == nil && old.Mode().IsRegular() {
		err = pending.Chmod(old.Mode().Perm())
	}
	if err == nil {
		err = item.Sum.Check(io.TeeReader(kept, pending))
	}
	if err = errors.Join(err, pending.Sync(), pending.Close()); err == nil {
		err = os.Rename(pending.Name(), destination)
	}
	if err != nil {
		_ = os.Remove(pending.Name())
	}
	return err
}
