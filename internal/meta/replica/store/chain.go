package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble takes a rotten last record in its manifest for a torn write. It then
// forgets the table that the record added, yet replays the later log, and opens
// with a silent hole in the middle of its history. So each batch merges a link
// "from n to m" into a key, and at start the links must join up from zero.

type link struct{ from, to, term uint64 }

const linkLength = 24

// broken is the result of joining links that do not meet. Nothing meets it.
var broken = link{from: ^uint64(0), to: ^uint64(0)}

func (l link) encode() []byte {
	b := binary.BigEndian.AppendUint64(make([]byte, 0, linkLength), l.from)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, l.to), l.term)
}

func decodeLink(b []byte) link {
	if len(b) != linkLength {
		return broken
	}
	return link{binary.BigEndian.Uint64(b), binary.BigEndian.Uint64(b[8:]), binary.BigEndian.Uint64(b[16:])}
}

func join(older, newer link) link {
	if older.to != newer.from {
		return broken
	}
	return link{older.from, newer.to, newer.term}
}

var chainMerger = &pebble.Merger{
	Name:  "vouch.chain",
	Merge: func(_, value []byte) (pebble.ValueMerger, error) { return new(decodeLink(value)), nil },
}

func (l *link) MergeNewer(value []byte) error { *l = join(*l, decodeLink(value)); return nil }
func (l *link) MergeOlder(value []byte) error { *l = join(decodeLink(value), *l); return nil }

func (l *link) Finish(bool) ([]byte, io.Closer, error) { return l.encode(), nil, nil }

// readChain returns a whole chain, which is zero if it has no links.
func readChain(from pebble.Reader, key []byte) (link, error) {
	value, closer, err := from.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return link{}, nil
	} else if err != nil {
		return link{}, err
	}
	defer closer.Close()
	chain := decodeLink(value)
	if chain.from != 0 {
		return chain, fmt.Errorf("%w: some earlier writes are missing (key %q)", ErrDamaged, key)
	}
	return chain, nil
}
