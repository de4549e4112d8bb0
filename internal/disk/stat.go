package disk

// Stat is what fs.FileInfo leaves out. A disk that does not say gives only one link.
type Stat struct {
	Inode, Links uint64
	Allocated    int64 // Bytes.
}
