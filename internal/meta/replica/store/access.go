package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

type message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// put encodes a message straight into a batch.
func put(batch *pebble.Batch, key []byte, m message) {
	op := batch.SetDeferred(len(key), m.SizeVT())
	copy(op.Key, key)
	_, _ = m.MarshalToSizedBufferVT(op.Value) // Cannot fail: it has just been measured.
	_ = op.Finish()
}

// get returns a copy of a value, or nil if there is none.
func get(from pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := from.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	return append([]byte{}, value...), nil
}

func getMessage(from pebble.Reader, key []byte, m message) error {
	value, err := get(from, key)
	return errors.Join(err, m.UnmarshalVT(value))
}

func scan(from pebble.Reader, lower, upper []byte, backward bool, visit func(key, value []byte) bool) error {
	iter, err := from.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	first, next := iter.First, iter.Next
	if backward {
		first, next = iter.Last, iter.Prev
	}
	for ok := first(); ok; ok = next() {
		value, err := iter.ValueAndErr()
		if err != nil || !visit(iter.Key(), value) {
			return errors.Join(err, iter.Close())
		}
	}
	return iter.Close()
}
