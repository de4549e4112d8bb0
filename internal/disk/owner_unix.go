//go:build unix

package disk

import (
	"os"
	"path"
	"syscall"
)

// GiveToOwner hands a name, and the directories above it, to the owner of root.
// Root's commands share directories with services that run as another user. Nobody else can give a file away.
func GiveToOwner(root *os.Root, name string) {
	if os.Geteuid() != 0 {
		return
	}
	info, err := root.Stat(".")
	if err != nil {
		return
	}
	for owner := info.Sys().(*syscall.Stat_t); owner.Uid != 0 && name != "."; name = path.Dir(name) {
		_ = root.Lchown(name, int(owner.Uid), int(owner.Gid)) // Some file systems have no owners.
	}
}
