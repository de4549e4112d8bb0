package content

import (
	"io/fs"

	"vouch/internal/disk"
	"vouch/internal/wire"
)

// StatOf returns the inode of a plain file, and how many names it has.
func StatOf(info fs.FileInfo) (inode, links uint64) {
	stat := disk.StatOf(info)
	return stat.Inode, stat.Links
}

// HolesIn counts the bytes in whole blocks of zeros.
func HolesIn(c *wire.Content) (bytes int64) {
	for block := range int(c.GetSize() / wire.BlockSize) {
		if IsHole(c, block) {
			bytes += wire.BlockSize
		}
	}
	return bytes
}

// BodyMode is the mode of a body, which the client must always be able to read and write.
func BodyMode(attributes *wire.Attributes) fs.FileMode {
	return fs.FileMode(attributes.GetMode()) | 0o600
}
