// Package anchor keeps a symbolic link among a device's stored files, which shares their fate.
//
// It goes missing when they all do. And its target says how far the index had got at the last round or
// synced save, which exposes an index that was restored from a backup together with its witness. After
// a dot it says the same of the journal of drafts. Under 60 bytes, it needs no block on ext4.
package anchor

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"

	"vouch/internal/device/store/index"
	"vouch/internal/device/store/sectors"
	"vouch/internal/disk"
	"vouch/internal/gather"
)

// Name is the link's, in the state directory.
const Name = "store/anchor"

const noTestimony index.Testimony = "-"

// Position is the link's target, or empty if there is none.
type Position string

// Testimony says how far the index had got.
func (p Position) Testimony() index.Testimony {
	told, _, _ := strings.Cut(string(p), ".")
	return index.Testimony(told)
}

// Order says how far the journal had got. It is zero if the first release made the link.
func (p Position) Order() uint64 {
	_, digits, _ := strings.Cut(string(p), ".")
	order, _ := strconv.ParseUint(digits, 10, 64)
	return order
}

// Anchor is the link.
type Anchor struct {
	Found Position // By Open.

	disk      disk.FS
	mayCreate atomic.Bool
	moves     gather.Rounds // Guards position.
	position  Position
}

// Open fails only if the disk cannot be read for now.
func Open(fsys disk.FS) (*Anchor, error) {
	var found Position
	err := sectors.Try(fsys, func() error {
		target, err := fsys.Readlink(Name)
		if found = Position(target); disk.IsAbsence(err) || errors.Is(err, syscall.EINVAL) {
			return nil
		}
		return err
	})
	if err != nil && !errors.Is(err, sectors.ErrBad) {
		return nil, err
	}
	return &Anchor{Found: found, disk: fsys, position: found}, nil
}

// Advance moves the link to what reached returns. It may fail: a start without one merely looks at every stored file.
func (a *Anchor) Advance(mayCreate bool, reached func() (index.Testimony, uint64)) {
	if mayCreate {
		a.mayCreate.Store(true)
	}
	_ = a.moves.Do(func() error { return a.moveTo(reached()) })
}

func (a *Anchor) moveTo(testimony index.Testimony, order uint64) error {
	const next = Name + ".new"
	target := Position(fmt.Sprintf("%s.%d", cmp.Or(testimony, a.position.Testimony(), noTestimony), max(order, a.position.Order())))
	if target == a.position || a.position == "" && !a.mayCreate.Load() {
		return nil
	}
	err := a.disk.Symlink(string(target), next)
	if errors.Is(err, fs.ErrExist) && a.disk.Remove(next) == nil {
		err = a.disk.Symlink(string(target), next)
	}
	if err == nil {
		err = a.disk.Rename(next, Name)
	}
	if err == nil {
		a.position = target
	}
	return err
}
