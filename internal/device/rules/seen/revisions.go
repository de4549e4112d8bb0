package seen

import "github.com/zeebo/xxh3"

// A colleague who brings back old bytes has undone what was saved since, which a program that read them before has yet to see.
// So their content is known by its revision too. Such a sum begins as that of the bytes does, and is even, as no other is.

const revisionBits = 32

// In returns the sum of a content as the revision with an id wrote it.
func (s Sum) In(revision []byte) Sum {
	return s>>revisionBits<<revisionBits | Sum(xxh3.Hash(revision)>>(64-revisionBits))&^1
}

// Is reports whether s is of a content, in whichever revision.
func (s Sum) Is(content Sum) bool {
	return s == content || s&1 == 0 && s>>revisionBits != 0 && s>>revisionBits == content>>revisionBits
}
