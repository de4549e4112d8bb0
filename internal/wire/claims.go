package wire

import "slices"

// MaxClaimed is how many revisions a Claim may have.
const MaxClaimed = 1024

// Claimed is how a Claim names a file's revision and the content that came with it.
func Claimed(file uint64, id []byte, content *Content) *Revision {
	sum := Sum(slices.Concat(content.GetHashes(), content.GetLinkTarget()))
	return &Revision{Id: id, File: file, ContentId: sum[:]}
}

// MaxRereadBytes is how much one HeadsRequest may have the servers read.
const MaxRereadBytes = 16 * BlockSize
