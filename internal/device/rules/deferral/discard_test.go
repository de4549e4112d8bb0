package deferral

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"vouch/internal/device/rules/entry"
	"vouch/internal/wire"
)

func TestWhatADiscardTakesAlong(t *testing.T) {
	at := func(directory uint64, name string) *wire.Place {
		return &wire.Place{Directory: directory, Name: []byte(name)}
	}
	op := func(id uint64, verb wire.Op_Verb, place, from *wire.Place) *entry.Queued {
		return &entry.Queued{Entry: id, Op: &wire.Op{Verb: verb, Place: place}, From: from}
	}
	queue := []*entry.Queued{
		op(3, wire.Op_DELETE, at(2, "deleted"), at(2, "deleted")),
		op(4, wire.Op_DELETE, at(2, "sibling"), at(2, "sibling")),
		op(5, wire.Op_MOVE, at(1, "rescued"), at(2, "moved")),
		op(2, wire.Op_DELETE, at(1, "old"), at(1, "old")),
		op(6, wire.Op_CREATE, at(1, "new"), nil),
		op(7, wire.Op_CREATE, at(6, "draft"), nil),
		op(7, wire.Op_MOVE, at(1, "final"), at(6, "draft")),
		op(8, wire.Op_WRITE, at(1, "edited"), nil),
	}
	for name, want := range map[string][]uint64{
		"edited": {8}, "deleted": {2, 3}, "moved": {2, 5}, "rescued": {2, 5}, "new": {6, 7}, "final": {7}, "other": nil,
	} {
		chosen := Discarded(queue, func(q *entry.Queued) bool { return string(q.Op.Place.Name) == name || string(q.From.GetName()) == name },
			func(uint64) *wire.Content { return nil })
		assert.Equal(t, want, slices.Sorted(maps.Keys(chosen)), name)
	}
}
