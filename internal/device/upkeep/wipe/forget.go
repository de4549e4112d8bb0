package wipe

import (
	"errors"
	"fmt"
	"strings"

	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// maxNamed is how many files a refusal names.
const maxNamed = 20

// Forget removes a folder that the device has lost. A person orders it, so nothing is asked of the servers.
// Unless forced, it refuses while the folder has anything that never reached them. The core is not locked.
func Forget(core Core, f *tree.Folder, force bool) (err error) {
	core.Locked(func() {
		if f.Member {
			err = errors.New("this device still has that folder: `vouch evict` frees its room")
		} else if f.Rebuilding {
			err = errors.New("the index was lost, so unsent work cannot be told from the rest")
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
	return core.Settle(true)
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
