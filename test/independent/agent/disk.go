package agent

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"vouch/test/independent/record"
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

// copyOver makes to a copy of from, hard links included. A power cut never leaves half of one.
func copyOver(from, to string) error {
	next := to + ".next"
	if err := errors.Join(os.RemoveAll(next), os.MkdirAll(from, 0o700), system("cp", "-a", from, next), system("sync", "-f", next)); err != nil {
		return err
	}
	if !exists(to) {
		return os.Rename(next, to)
	}
	return errors.Join(unix.Renameat2(unix.AT_FDCWD, next, unix.AT_FDCWD, to, unix.RENAME_EXCHANGE), os.RemoveAll(next))
}

// flush keeps a later power cut from undoing what a fault did to the disk.
func (a *agent) flush() error { return system("sync", "-f", a.layout.Data) }

// fillDisk takes all the room on the node's disk, or nearly all, calls filled, and keeps it for a while.
// Half of the time it also takes whatever the node frees, as another program that is still writing would.
func (a *agent) fillDisk(ctx context.Context, dice *rand.Rand, lasts time.Duration, filled func()) error {
	name, left := filepath.Join(a.layout.Data, ballast), pick[int64](dice, 0, 0, 64<<10, 2<<20, greedy, greedy, greedy, greedy)
	fault := a.fault(record.FullDisk)
	if left == greedy {
		fault.Detail = "greedy"
	}
	return a.during(fault, func() error {
		file, err := os.Create(name)
		if err != nil {
			return err
		}
		err = file.Truncate(max(0, grow(file, 1<<30)-max(0, left)))
		filled()
		for end := time.Now().Add(lasts); time.Now().Before(end) && sleep(ctx, 5*time.Millisecond); {
			if left == greedy {
				grow(file, 1<<20)
			}
		}
		return errors.Join(err, file.Close(), os.Remove(name), a.flush(), a.awaitReady(ctx))
	})
}

const greedy = -1

// grow extends a file as far as its disk allows, in steps of at most size, and returns its length.
func grow(file *os.File, size int64) int64 {
	for {
		end, _ := file.Seek(0, io.SeekEnd)
		if size < 4096 {
			return end
		}
		// A request that is too large may still take what there is.
		if unix.Fallocate(int(file.Fd()), 0, end, size) != nil {
			size /= 4
		}
	}
}

// ballast is the file that fills a disk.
const ballast = "ballast"

// backup is where an old copy of dir is kept.
func backup(dir string) string { return dir + ".old" }

func exists(name string) bool {
	_, err := os.Stat(name)
	return err == nil
}
