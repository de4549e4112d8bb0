package acked

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

// after returns the record of a file that is made, and then changed a thousand times.
func after(change func(r *wire.Revision)) (ops Ops) {
	var before *wire.Revision
	for seq := range uint64(1001) {
		id := wire.Sum(fmt.Append(nil, seq))
		r := &wire.Revision{Seq: seq + 1, Id: id[:wire.IDSize], ContentId: id[:wire.IDSize], Place: &wire.Place{Directory: 1, Name: []byte("first")}}
		if before != nil {
			change(r)
		}
		ops, before = Decode(ops.Add(before, r, Marks{VersionControl: true}).Append(nil)), r
	}
	return ops
}

func TestOnlyTheLastSaveIsKept(t *testing.T) {
	ops := after(func(r *wire.Revision) { r.Content = &wire.Content{Size: r.Seq} })
	require.Len(t, ops, 2)
	require.Equal(t, wire.Op_WRITE, ops[1].Verb)
	require.EqualValues(t, 1001, ops[1].Seq)
	require.True(t, ops[1].VersionControl)
}

func TestOnlyTheLatestMovesAreKept(t *testing.T) {
	ops := after(func(r *wire.Revision) { r.Place.Name = fmt.Append(nil, r.Seq) })
	require.Len(t, ops, maxOps)
	require.Equal(t, wire.Op_CREATE, ops[0].Verb)
	require.Equal(t, "971", string(ops[1].Place.Name))
	require.Equal(t, "1001", string(ops[maxOps-1].Place.Name))
}
