// Package accepting finds the files that a person or an administrator means to accept or discard.
//
// It is a part of the core, as package tree describes.
package accepting

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"vouch/internal/device/errand"
	"vouch/internal/device/journals"
	"vouch/internal/device/report"
	"vouch/internal/device/rulebook"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Core is what this part needs of the device.
type Core interface {
	tree.Host
	UseOf(tree.Key) journals.Use
	IsCompanion(tree.Key) bool
	DraftAttributes(tree.Key) *wire.Attributes
	// HeldDrafts lists the names of those that could sync, and that nobody is writing.
	HeldDrafts() []tree.File
	ReportDrafts(*report.Status)
	// Refused lists the new files that the servers have refused.
	Refused() []tree.File
	OfferAgain(tree.Key)
	// AcceptDoubt settles the mark on a file that was named, or that status lists.
	AcceptDoubt(k tree.Key, isNamed bool)
	// Share publishes a once-ignored entry and the directories above it.
	Share(tree.Key)
	// Accept and Discard act on one file. The core is not locked.
	Accept(tree.Key) error
	Discard(tree.Key) error
}

// Config is what it is made of.
type Config struct {
	Core     Core
	Rules    *rulebook.Book
	Journals *journals.Finder
	Errands  *errand.List
}

// Desk takes those commands. Its methods need the core unlocked, unless they say otherwise.
type Desk struct {
	Config
}

// New starts no work.
func New(cfg Config) *Desk {
	return &Desk{cfg}
}

// ErrBeingWritten refuses a command until the file is closed.
var ErrBeingWritten = errors.New("a program is still writing it, or has it open to write")

var errNotHeld = errors.New("it is not held")

// subject is a file that a command acts on, with its path when that began.
type subject struct {
	tree.Key
	path string
}

// Accept publishes a held, still-open or once-ignored file as it stands, or all such files in a directory.
// Whoever accepts a directory is not thinking of each thing in it, so a likely secret has to be named.
func (d *Desk) Accept(path string) error {
	var top tree.Key
	var namesSecret bool
	var err error
	d.Core.Locked(func() {
		var e tree.File
		if e, err = d.Core.Find(path); err == nil {
			top, namesSecret, err = e.Key, d.Rules.LooksSecret(e), d.Acceptable(e)
		}
	})
	if err != nil {
		return fmt.Errorf("accept %s: %w", path, err)
	}
	var subjects []subject
	d.Core.EachBeneath(top, func(e tree.File) {
		d.Core.AcceptDoubt(e.Key, e.Key == top)
		if d.Rules.AcceptLate(e); e.Agreed == nil && !namesSecret && d.Rules.LooksSecret(e) {
			d.Core.Revisit(e.Key)
			return
		}
		if !d.Core.IsCompanion(e.Key) && !d.Rules.IsRuledOut(e) {
			d.Core.Share(e.Key)
		} else if e.Key != top {
			return
		}
		if e.Draft != nil || d.Journals.IsHeld(e) {
			subjects = append(subjects, subject{e.Key, d.Core.Path(e)})
		} else if e.Refused != "" {
			d.Core.OfferAgain(e.Key)
		}
	})
	return d.actOn(subjects, "accept", d.Core.Accept)
}

// Removable fails for a file that holds work which no revision has yet, or that a program may be about to add to.
func (d *Desk) Removable(path string) (err error) {
	d.Core.Locked(func() {
		var e tree.File
		if e, err = d.Core.Find(path); err != nil {
			return
		}
		if d.Core.UseOf(e.Key).Writable {
			err = fmt.Errorf("%s: %w. Close it first", path, ErrBeingWritten)
		} else if e.Draft != nil || d.Journals.IsHeld(e) {
			err = fmt.Errorf("%s is held. Run `vouch accept` or `vouch discard` on it first", path)
		}
	})
	return err
}

// Acceptable says why a file cannot be accepted. The core is locked.
func (d *Desk) Acceptable(e tree.File) error {
	switch {
	case !e.Folder.Writer:
		return syscall.EROFS
	case e.Agreed != nil && e.Doubt() != nil:
	case e.Draft != nil, d.Journals.IsHeld(e), d.Rules.IsLate(e):
	case d.Rules.IsRuledOut(e):
		return errors.New("it is ignored: change .vouchignore first")
	case !e.IsDir() && e.Refused == "" && (!e.Ignored || d.Core.IsCompanion(e.Key)):
		return errors.New("it is neither held, being written nor once ignored")
	}
	return nil
}

// Discard quarantines a held file and goes back to its last save, or does so for those in a directory that status lists as held.
func (d *Desk) Discard(path string) error {
	subjects, err := d.heldAt(path)
	if err != nil {
		return fmt.Errorf("discard %s: %w", path, err)
	}
	return errors.Join(d.actOn(subjects, "discard", d.Core.Discard), d.Errands.Run())
}

// CountHeld returns how many files Discard would take.
func (d *Desk) CountHeld(path string) int {
	subjects, _ := d.heldAt(path) // Discard reports a wrong path.
	return len(subjects)
}

func (d *Desk) heldAt(path string) (subjects []subject, err error) {
	d.Core.Locked(func() {
		var top tree.File
		switch top, err = d.Core.Find(path); {
		case err != nil:
		case top.IsDir():
			found := append(slices.DeleteFunc(d.Journals.Held(), d.Rules.StaysHere), d.Core.HeldDrafts()...)
			for _, e := range slices.DeleteFunc(found, func(e tree.File) bool { return !d.Core.Within(e.Key, top.Key) }) {
				subjects = append(subjects, subject{e.Key, d.Core.Path(e)})
			}
		case top.Draft.GetHeld() != "" || d.Journals.IsHeld(top):
			subjects = []subject{{top.Key, path}}
		case top.Draft != nil:
			err = ErrBeingWritten
		default:
			err = errNotHeld
		}
	})
	return subjects, err
}

// IsNotHeld reports an error of Discard which says only that there was nothing for it to do.
func IsNotHeld(err error) bool { return errors.Is(err, errNotHeld) || errors.Is(err, syscall.ENOENT) }

// actOn goes on past a failure.
func (d *Desk) actOn(subjects []subject, verb string, act func(tree.Key) error) (failures error) {
	for _, s := range subjects {
		if err := act(s.Key); err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s %s: %w", verb, s.path, err))
		}
	}
	return failures
}

// Held lists the files that Status counts as held, for the administrators.
func (d *Desk) Held() (list *wire.HeldFiles) {
	d.Core.Locked(func() { list = d.listHeld() })
	return list
}

func (d *Desk) listHeld() *wire.HeldFiles {
	var s report.Status
	d.Core.ReportDrafts(&s)
	for _, e := range d.Core.Refused() {
		s.AddHeld(d.Core.Path(e), "%s", e.Refused)
	}
	slices.SortFunc(s.Unsynced, func(a, b report.Problem) int { return strings.Compare(a.Path, b.Path) })
	list := &wire.HeldFiles{Count: uint32(s.Held)}
	for _, p := range s.Unsynced[:min(len(s.Unsynced), wire.MaxHeldFiles)] {
		if e, err := d.Core.Find(p.Path); err == nil {
			size, version := d.HeldVersion(e)
			list.Files = append(list.Files, &wire.HeldFile{Path: []byte(p.Path), Reason: p.Message, Size: size, Version: version})
		}
	}
	return list
}

// CountUnshared counts the likely secrets and once-ignored files in every folder.
func (d *Desk) CountUnshared() (count int) {
	d.Core.Locked(func() {
		for _, f := range d.Core.Folders() {
			count += d.Rules.CountUnshared(f)
		}
	})
	return count
}

// HeldVersion outlasts a restart, but not a write, even one that puts the time back. The core is locked.
func (d *Desk) HeldVersion(e tree.File) (size, version uint64) {
	size, attributes := e.Saved.GetContent().GetSize(), e.Saved.GetAttributes()
	if draft := d.Core.UseOf(e.Key).Draft; draft != nil {
		size, attributes = uint64(draft.Size()), d.Core.DraftAttributes(e.Key)
	}
	sum := wire.Sum(fmt.Append(nil, e.ID, e.Draft.GetId(), e.Draft.GetSittings(), size, attributes.GetMtimeNs()))
	return size, binary.BigEndian.Uint64(sum[:])
}

// Decisions are a Desk's methods for commands.
type Decisions interface {
	Accept(path string) error
	Discard(path string) error
	CountHeld(path string) int
	Removable(path string) error
	Held() *wire.HeldFiles
	CountUnshared() int
}
