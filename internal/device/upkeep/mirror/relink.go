package mirror

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/anchor"
	"vouch/internal/device/store/content"
	"vouch/internal/device/store/sectors"
	"vouch/internal/device/tree"
	"vouch/internal/disk"
)

// If the store is emptied, its bodies get their names back from files/. Left to reads
// and to rounds, each would be fetched again, and its link taken for a stray.

// Survivors holds, by its plain file, each body that can be linked back into the store.
type Survivors map[string]uint64

// Paths names those that applications can see.
func (s Survivors) Paths() (paths []string) {
	for name, body := range s {
		if body != noBody {
			paths = append(paths, mountPath(name))
		}
	}
	return paths
}

// FindSurvivors looks under files/ for the bodies that the store lacks. It also returns the files whose bodies it did not find.
func (m *Mirror) FindSurvivors() (found Survivors, lost []tree.Key, _ error) {
	stored, err := m.store.Inodes()
	if err != nil && !disk.IsAbsence(err) {
		return nil, nil, err
	}
	missing := m.missingBodies(stored)
	if found, err = m.findPlainCopies(missing, stored); err != nil {
		return nil, nil, err
	}
	linked := map[uint64]bool{}
	for _, body := range found {
		linked[body] = true
	}
	for _, want := range missing {
		if !linked[want.body] {
			lost = append(lost, want.key)
		}
	}
	return found, lost, nil
}

// noBody stands for one that nothing needs any more.
const noBody = 0

// lostBody is a body that the store lacks.
type lostBody struct {
	image
	key     tree.Key
	settled bool // Nothing says that its plain file is out of date.
}

// missingBodies lists them by the name that each should have under files/.
func (m *Mirror) missingBodies(stored map[content.ID]uint64) map[string]lostBody {
	missing := map[string]lostBody{}
	for _, f := range m.core.Folders() {
		for id := range m.core.IDs(f, 0) {
			e := m.core.Peek(f.Key(id))
			want := imageOf(id, e)
			if _, present := stored[content.ID(want.body)]; want.body != 0 && !present && e.Place != nil && !f.Rebuilding {
				s := spotOf(f, e.Place)
				missing[m.shownPath(s)] = lostBody{want, f.Key(id), !m.isChanging(s)}
			}
		}
	}
	return missing
}

// findPlainCopies hashes only the files that may have moved or changed, since every read is verified.
func (m *Mirror) findPlainCopies(missing map[string]lostBody, stored map[content.ID]uint64) (Survivors, error) {
	found, taken := Survivors{}, map[uint64]bool{}
	if len(missing) == 0 && len(stored) > 0 {
		return found, nil
	}
	for _, inode := range stored {
		taken[inode] = true
	}
	var unplaced []string
	err := m.eachPlainFile(Dir, func(name string, info fs.FileInfo) {
		inode, _ := content.StatOf(info)
		if taken[inode] {
			return // Two bodies on one inode would be edited as if they were apart.
		}
		taken[inode] = true
		if want := missing[name]; want.settled && uint64(info.Size()) == want.content.GetSize() {
			found[name] = want.body
			delete(missing, name)
		} else {
			unplaced = append(unplaced, name)
		}
	})
	if err != nil {
		return nil, err
	}
	changing := map[string]bool{}
	for s := range m.marked {
		changing[m.shownPath(s)] = true
	}
	wanted := map[entry.ContentKey][]uint64{}
	for _, want := range missing {
		if k := entry.KeyOf(want.content); !slices.Contains(wanted[k], want.body) {
			wanted[k] = append(wanted[k], want.body)
		}
	}
	for _, name := range unplaced {
		manifest, err := m.store.Identify(name)
		if err != nil && !content.IsSealedOff(err) {
			return nil, err
		}
		if k := entry.KeyOf(manifest.Content); err == nil && len(wanted[k]) > 0 {
			found[name], wanted[k] = wanted[k][0], wanted[k][1:]
		} else if changing[name] { // It had just been replaced or deleted, and its link had yet to follow.
			found[name] = noBody
		}
	}
	return found, nil
}

func (m *Mirror) eachPlainFile(name string, visit func(string, fs.FileInfo)) error {
	info, err := sectors.Lstat(m.disk, name)
	if info == nil || !info.IsDir() {
		if info != nil && info.Mode().IsRegular() {
			visit(name, info)
		}
		return err
	}
	children, err := m.disk.ReadDir(name)
	for i := 0; i < len(children) && err == nil; i++ {
		err = m.eachPlainFile(path.Join(name, children[i].Name()), visit)
	}
	return err
}

// LinkBack gives survivors their names in the store, durably. It needs no lock.
func (m *Mirror) LinkBack(found Survivors) error {
	store := path.Dir(anchor.Name)
	if err := m.disk.Mkdir(store, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	// Those with no body go first: a start that follows a crash looks again only if some body is missing.
	for _, name := range slices.SortedFunc(maps.Keys(found), func(a, b string) int { return cmp.Compare(found[a], found[b]) }) {
		if err := m.linkBody(name, content.ID(found[name])); err != nil && !disk.IsAbsence(err) {
			return err
		}
	}
	return errors.Join(m.disk.SyncDir(store), m.disk.SyncDir("."))
}

func (m *Mirror) linkBody(name string, body content.ID) error {
	if body != noBody {
		if err := m.disk.Link(name, content.Path(body)); !errors.Is(err, fs.ErrExist) {
			return err // Unless a read has fetched the body meanwhile.
		}
	}
	if linked, err := m.store.IsLinked(name); linked || err != nil {
		return err
	}
	// As a leftover's link, the plain file is at least no stray.
	return m.disk.Link(name, content.Path(m.store.NewID()))
}
