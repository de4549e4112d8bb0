package entry

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func settledFile() *Entry {
	place, content := &wire.Place{Directory: 7, Name: []byte("notes")}, &wire.Content{Size: 300, Hashes: make([]byte, wire.HashSize)}
	attributes := &wire.Attributes{Mode: 0o644, MtimeNs: 5}
	return &Entry{
		Kind: wire.Kind_FILE, Place: place, Inode: 3, ConflictOf: 4, Keep: Keep_PINNED, ChangedNs: 8,
		Saved:  &Stored{Attributes: attributes, Content: content, Body: 9, Record: []byte("sums"), CtimeNs: 6, Foreign: true},
		Agreed: &Agreed{Parent: []byte("id"), Place: place},
		Remote: &wire.Revision{Id: []byte("id"), Place: place, Attributes: attributes, Content: content},
	}
}

func TestSkimReadsAPlainFile(t *testing.T) {
	p, plain := Skim(settledFile().Encode())
	require.True(t, plain)
	require.Equal(t, Plain{Directory: 7, Name: []byte("notes"), Body: 9, Size: 300}, p)
}

func TestSkimDeclinesAnyOtherEntry(t *testing.T) {
	for name, change := range map[string]func(*Entry){
		"a directory":    func(e *Entry) { e.Kind = wire.Kind_DIRECTORY },
		"on demand":      func(e *Entry) { e.Saved.Partial = true },
		"fresh":          func(e *Entry) { e.Saved.Fresh = true },
		"in the journal": func(e *Entry) { e.Saved.Version = 2 },
		"two copies":     func(e *Entry) { e.Earlier = []*Stored{{Body: 8}} },
		"being written":  func(e *Entry) { e.Draft = &Draft{Id: 1} },
		"unsent":         func(e *Entry) { e.Unsent = new(Unsent) },
		"touched":        func(e *Entry) { e.AttributesUnsent = true },
		"ignored":        func(e *Entry) { e.Ignored = true },
		"linked":         func(e *Entry) { e.Link = 1 },
		"behind":         func(e *Entry) { e.Remote.Id = []byte("next") },
	} {
		e := settledFile()
		change(e)
		_, plain := Skim(e.Encode())
		require.False(t, plain, name)
	}
}
