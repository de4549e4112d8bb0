package device

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"vouch/internal/device/front/mount"
	"vouch/internal/identity"
)

// checkNewState says why a directory cannot become a device's. The device replaces what it finds there, and keeps its key there.
func checkNewState(state, ownMount string) error {
	points, err := mount.List()
	if err != nil {
		return err
	}
	for _, point := range append(points, mount.Point{Dir: resolved(ownMount)}) {
		if within(resolved(state), point.Dir) {
			return fmt.Errorf("%s is inside the mount %s, where the device's key would sync: choose another --state", state, point.Dir)
		}
	}
	if within(resolved(ownMount), resolved(state)) {
		return fmt.Errorf("%s leads into the state %s: choose another --mount", ownMount, state)
	}
	for _, point := range points {
		if dir := resolved(ownMount); dir != point.Dir && within(dir, point.Dir) {
			return fmt.Errorf("%s is inside the mount %s, where a colleague could delete it: choose another --mount", ownMount, point.Dir)
		}
	}
	entries, _ := os.ReadDir(state)
	for _, entry := range entries {
		leftOver := slices.Contains([]string{"lost+found", SettingsFile, ownerFile, identity.PendingKeyFile, identity.CredentialsFile}, entry.Name())
		if info, err := entry.Info(); err == nil && info.Size() > 0 && !leftOver && !strings.HasPrefix(entry.Name(), ".") {
			return fmt.Errorf("%s already holds %q, and the device would take all that is there for its own: choose an empty --state", state, entry.Name())
		}
	}
	return nil
}

// resolved follows the links in as much of an absolute path as exists.
func resolved(path string) string {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		return target
	} else if parent := filepath.Dir(path); parent != path {
		return filepath.Join(resolved(parent), filepath.Base(path))
	}
	return path
}
