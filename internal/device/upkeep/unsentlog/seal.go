package unsentlog

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/json"
	"fmt"
	"slices"
)

// Notes lie outside the state, which may be the only encrypted place. So what they tell of a file is sealed with a key that ends with the state.

// Key seals notes.
type Key [32]byte

func (k Key) box() cipher.AEAD {
	block, _ := aes.NewCipher(k[:])               // Its size is right.
	box, _ := cipher.NewGCMWithRandomNonce(block) // So is its cipher.
	return box
}

// names are the parts of a note that are sealed.
type names struct {
	FolderName                 string
	Path, From, Hashes, Target []byte
}

func (n *Note) names() names { return names{n.FolderName, n.Path, n.From, n.Hashes, n.Target} }

func (n *Note) setNames(to names) {
	n.FolderName, n.Path, n.From, n.Hashes, n.Target = to.FolderName, to.Path, to.From, to.Hashes, to.Target
}

// appendSealed adds the note's line, which has its names only sealed.
func (n *Note) appendSealed(data []byte, box cipher.AEAD) []byte {
	closed := *n
	if closed.setNames(names{}); n.Sum != 0 {
		data = slices.Grow(data, 512)
		closed.Sealed = box.Seal(nil, nil, n.names().appendJSON(data[len(data):]), nil)
	}
	return closed.appendJSON(data)
}

// unseal leaves a note of the last release as it is. One that another key sealed still tells that something was lost.
func (n *Note) unseal(box cipher.AEAD) {
	if n.Sealed == nil {
		return
	}
	var told names
	if plain, err := box.Open(nil, nil, n.Sealed, nil); err != nil || json.Unmarshal(plain, &told) != nil {
		unknown := fmt.Appendf(nil, "(file %x, whose name was lost with this device's former key)", n.File)
		told = names{FolderName: "(a folder)", Path: unknown, From: unknown}
	}
	n.setNames(told)
	n.Sealed = nil
}
