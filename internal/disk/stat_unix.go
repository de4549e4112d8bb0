//go:build unix

package disk

import (
	"io/fs"
	"syscall"
)

// StatOf describes a file further.
func StatOf(info fs.FileInfo) Stat {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return Stat{stat.Ino, uint64(stat.Nlink), stat.Blocks * 512} //nolint:unconvert // Its width differs by system.
	}
	return Stat{Links: 1}
}
