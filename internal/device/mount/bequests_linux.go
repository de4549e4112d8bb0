package mount

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"

	"vouch/internal/device/filelock"
)

// A lock on a whole file often guards something else, and its holder does not notice if the client stops. So each has an empty
// file in shared memory, and the next client keeps it for as long as some process has the dead descriptor open.
// If that is hidden, it is kept while nothing suggests that the opener has closed it.
// A lock on some bytes guards those, which can no longer be written through that descriptor.

const (
	bequestName = "lock-%x-%x-%t-%d-%x-%x-%d-%d-%d-%d" // Lineage, owner, flock, mode, device, inode, and the opener.
	// leastFields end with the session, as the last release's names do.
	leastFields = 7
)

// bequeath brings the files up to date. One that cannot be made only leaves its lock to end with the client.
func (s *locks) bequeath() {
	for _, file := range s.table.Changed() {
		var names []string
		for _, held := range s.table.Held(file) {
			if t, known := s.tenants[held.Handle][held.Owner]; known && held.IsWhole() && s.memory != "" {
				names = append(names, fmt.Sprintf(bequestName, file, held.Owner.ID, held.Owner.Flock, held.Mode, t.file.Device, t.file.Inode,
					t.opener.Session, t.opener.Descriptors, t.opener.Process, t.opener.Started))
			}
		}
		for _, name := range names {
			if !slices.Contains(s.bequests[file], name) {
				_ = os.WriteFile(filepath.Join(s.memory, name), nil, 0o600)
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

// inherit takes up the locks that an earlier client left, under no handle.
func (s *locks) inherit() {
	left, _ := os.ReadDir(s.memory)
	for i, item := range left {
		held, t := filelock.Lock{Last: math.MaxInt64}, tenancy{}
		if n, _ := fmt.Sscanf(item.Name(), bequestName, &held.File, &held.Owner.ID, &held.Owner.Flock, &held.Mode, &t.file.Device, &t.file.Inode,
			&t.opener.Session, &t.opener.Descriptors, &t.opener.Process, &t.opener.Started); n < leastFields {
			continue
		}
		t.isOver = func(rival int) bool {
			return !deviceOf(t.file.Device).Outlives(deviceOf(s.device)) || !t.opener.StillHas(t.file, rival)
		}
		if t.isOver(os.Getpid()) {
			_ = os.Remove(filepath.Join(s.memory, item.Name()))
			continue
		}
		held.Owner.ID = math.MaxUint64 - uint64(i)
		s.addTenant(held, t)
		s.table.Try(held)
		s.bequests[held.File] = append(s.bequests[held.File], item.Name())
	}
	s.bequeath()
}
