package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
)

// filesUnder lists the regular files that have a byte to damage.
func filesUnder(dir string) (names []string) {
	// Files come and go under a running node, so errors only shorten the list.
	_ = filepath.Walk(dir, func(name string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			names = append(names, name)
		}
		return nil
	})
	return names
}

// flipBit flips one bit of a file, unless the file has just gone.
func flipBit(dice *rand.Rand, name string) error {
	file, err := os.OpenFile(name, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	at, b := dice.Int64N(info.Size()), []byte{0}
	if _, err := file.ReadAt(b, at); err != nil {
		return err
	}
	b[0] ^= 1 << dice.IntN(8)
	_, err = file.WriteAt(b, at)
	return errors.Join(err, file.Sync())
}

// rot flips a few bits anywhere under dir.
func rot(dice *rand.Rand, dir string) error {
	names := filesUnder(dir)
	for range min(len(names), 1+dice.IntN(6)) {
		if err := flipBit(dice, pick(dice, names...)); err != nil {
			return err
		}
	}
	return nil
}

// copyOver makes to a copy of from, hard links included.
func (a *agent) copyOver(from, to string) error {
	if err := errors.Join(os.RemoveAll(to), os.MkdirAll(from, 0o700)); err != nil {
		return err
	}
	if out, err := exec.Command("cp", "-a", from, to).CombinedOutput(); err != nil {
		return fmt.Errorf("cp: %w: %s", err, out)
	}
	return a.flush(to)
}

func (a *agent) flush(dir string) error {
	if !a.layout.Separate {
		return nil
	}
	return exec.Command("sync", "-f", dir).Run()
}

// backup is where an old copy of dir is kept.
func backup(dir string) string { return dir + ".old" }

func exists(name string) bool {
	_, err := os.Stat(name)
	return err == nil
}
