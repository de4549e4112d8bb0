package wipe

import (
	"fmt"
	"slices"
	"strings"

	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// maxNamed is how many files a refusal names.
const maxNamed = 20

// Forget removes a folder that the device has lost. A person orders it, so nothing is asked of the servers.
// Unless forced, it refuses while the folder has anything that never reached them. The core is not locked.
func Forget(core Core, name string, force bool) (err error) {
	var f *tree.Folder
	core.Locked(func() {
		i := slices.IndexFunc(core.Folders(), func(f *tree.Folder) bool { return f.Name == name && !f.Forgotten })
		if i < 0 {
			err = fmt.Errorf("there is no folder %q here", name)
		} else if f = core.Folders()[i]; f.Member {
			err = fmt.Errorf("this device still has %q: `vouch evict` frees its room", name)
		} else if f.Rebuilding {
			err = fmt.Errorf("the index was lost, so unsent work in %q cannot be told from the rest", name)
		}
	})
	if err != nil {
		return err
	}
	w := wiper{Core: core, report: &wire.WipeReport{}, proof: &wire.Proof{ReadThrough: allRead}, needed: map[uint64]bool{}, isForced: true}
	if unsent := w.unsentIn(f); len(unsent) > 0 && !force {
		names := strings.Join(unsent[:min(len(unsent), maxNamed)], "\n  ")
		return fmt.Errorf("%d files or changes are only on this device. Copy out what you need, and then add --force:\n  %s", len(unsent), names)
	}
	core.Locked(func() {
		core.ListAnew(f)
		core.ForgetWork(f)
	})
	w.folder(f)
	core.Locked(func() {
		if !f.Member {
			f.Forgotten, f.Unlisted = true, true
			core.ShowAnew(f)
		}
	})
	return core.Settle(true)
}

// Recall shows the forgotten folders that have been granted again. The core is locked.
func Recall(core Core, nowNs int64) {
	for _, f := range core.Folders() {
		if f.Forgotten && f.Member {
			f.Forgotten, f.AddedNs = false, nowNs
			core.ShowAnew(f)
		}
	}
}

// unsentIn lets an ignored directory stand for all that is in it.
func (w wiper) unsentIn(f *tree.Folder) (paths []string) {
	w.Each(f, func(e tree.File) {
		if !e.IsRoot() && w.factsOf(e).fate() != drop && (e.Place == nil || !tree.Parent(w, e).GetIgnored()) {
			paths = append(paths, fmt.Sprintf("%q", w.Path(e)))
		}
	})
	return paths
}
