package mount

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"vouch/internal/device/front/tether"
	"vouch/internal/device/rules/filelock"
	"vouch/internal/device/vfs"
)

// bequeath brings the bequests up to date. One that cannot be made only leaves its lock to end with the client.
func (s *locks) bequeath() {
	for _, file := range s.table.Changed() {
		var names []string
		texts := map[string][]byte{}
		for _, held := range s.table.Held(file) {
			switch t, known := s.tenants[held.Handle][held.Owner]; {
			case !known || !held.IsWhole() || s.memory == "":
			case t.bequest != "":
				names = append(names, t.bequest)
			default:
				names = append(names, tether.Bequest{Lock: held, Connection: s.connection, On: t.file, Opener: t.opener, MayDesert: t.isOver != nil}.Name())
				if uint64(t.rebuilt) != file {
					texts[names[len(names)-1]] = strconv.AppendUint(nil, uint64(t.rebuilt), 16)
				}
			}
		}
		for _, name := range names {
			if !slices.Contains(s.bequests[file], name) {
				_ = os.WriteFile(filepath.Join(s.memory, name), texts[name], 0o600)
			}
		}
		for _, name := range s.bequests[file] {
			if !slices.Contains(names, name) {
				_ = os.Remove(filepath.Join(s.memory, name))
			}
		}
		if s.bequests[file] = names; names == nil {
			delete(s.bequests, file)
		}
	}
}

// bequeathBytes follows the last answer, and reports whether every lock on bytes has its bequest.
func (s *locks) bequeathBytes() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for held := range s.table.All() {
		t := s.tenants[held.Handle][held.Owner]
		b := tether.Bequest{Lock: held, Connection: s.connection, On: t.file, Opener: t.opener, MayDesert: t.isOver != nil}
		if !held.IsWhole() && os.WriteFile(filepath.Join(s.memory, b.Name()), nil, 0o600) != nil {
			return false
		}
	}
	return true
}

// inheritBytes takes up such a lock, if its open file has gone on.
func (s *locks) inheritBytes(b tether.Bequest, legacy legacy) {
	_ = os.Remove(filepath.Join(s.memory, b.Name())) // Or its keeper has.
	if b.Connection != s.connection || !legacy.locking[vfs.Handle(b.Handle)] {
		return
	}
	if t := (tenancy{file: b.On, process: b.Process, opener: b.Opener}); b.MayDesert {
		t.isOver = t.hasDeserted
		s.addTenant(b.Lock, t)
	}
	s.noteLineage(b.Node, vfs.Handle(b.Handle), vfs.Lineage(b.File))
	s.table.Try(b.Lock)
}

// inherit takes up the locks that earlier clients left. Those of this connection go on as they were. The others are under no handle.
func (s *locks) inherit(core vfs.Heir, legacy legacy) {
	var seconds []func()
	for i, b := range tether.Bequests(s.memory) {
		if !b.IsWhole() {
			s.inheritBytes(b, legacy)
			continue
		}
		held, t := b.Lock, tenancy{file: b.On, process: b.Process, opener: b.Opener}
		if b.Connection == s.connection && s.connection != 0 {
			s.noteLineage(b.Node, vfs.Handle(b.Handle), vfs.Lineage(b.File))
			if b.MayDesert {
				t.isOver = t.hasDeserted
			}
		} else {
			held = filelock.Lock{File: b.File, Owner: filelock.Owner{ID: math.MaxUint64 - uint64(i), Flock: b.Owner.Flock}, Mode: b.Mode, Last: b.Last}
			t.bequest, t.isOver = b.Name(), func(rival int) bool { return b.MayDesert && t.hasDeserted(rival) || s.hasEnded(b, rival) }
		}
		if t.isOver != nil && t.isOver(os.Getpid()) {
			_ = os.Remove(filepath.Join(s.memory, b.Name()))
			continue
		}
		s.takeUp(held, t, b.Name())
		if rebuilt := secondLineage(core, filepath.Join(s.memory, b.Name())); rebuilt != 0 {
			held = filelock.Lock{File: rebuilt, Owner: filelock.Owner{ID: math.MaxInt64 - uint64(i), Flock: b.Owner.Flock}, Mode: b.Mode, Last: b.Last}
			if t.bequest == "" {
				t.bequest, t.isOver = b.Name(), func(rival int) bool {
					_, err := os.Lstat(filepath.Join(s.memory, b.Name()))
					return err != nil || b.MayDesert && t.hasDeserted(rival)
				}
			}
			seconds = append(seconds, func() {
				if _, isTaken := s.table.Blocker(held); !isTaken {
					s.takeUp(held, t, b.Name())
				}
			})
		}
	}
	for _, takeUp := range seconds {
		takeUp()
	}
	s.bequeath()
}

// secondLineage returns the lineage that a bequest's text names, if the index has been new since the lock was taken. In an index that
// is as it was, that can only be another file's. The text records the finding, since the file may then be moved, and take that lineage along.
func secondLineage(core vfs.Heir, bequest string) uint64 {
	const inUse = " in use"
	text, _ := os.ReadFile(bequest)
	number, isInUse := strings.CutSuffix(string(text), inUse)
	rebuilt, _ := strconv.ParseUint(number, 16, 64)
	if rebuilt == 0 || isInUse {
		return rebuilt
	} else if core.KnowsOtherLineage(vfs.Lineage(rebuilt)) {
		return 0
	}
	if file, err := os.OpenFile(bequest, os.O_WRONLY|os.O_APPEND, 0); err == nil { // It may just have ended.
		_, _ = file.WriteString(inUse)
		_ = file.Close()
	}
	return rebuilt
}

func (s *locks) takeUp(held filelock.Lock, t tenancy, bequest string) {
	s.addTenant(held, t)
	s.table.Try(held)
	s.bequests[held.File] = append(s.bequests[held.File], bequest)
}

// hasEnded asks the keeper of another connection about a lock. If there is none, processes' descriptors must tell.
func (s *locks) hasEnded(b tether.Bequest, rival int) bool {
	fate := tether.Connection{Memory: s.memory, ID: b.Connection}.Settle()
	if _, err := os.Lstat(filepath.Join(s.memory, b.Name())); err != nil || fate == tether.Kept {
		return err != nil
	}
	if fate == tether.Ended { // Unless it was by force, no hidden process has the file.
		b.Opener.Process = 0
	}
	return !deviceOf(b.On.Device).Outlives(deviceOf(s.device)) || !b.Opener.StillHas(b.On, rival)
}
