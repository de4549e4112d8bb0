package decisions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func saved(file uint64, device, text string) *wire.Revision {
	r := &wire.Revision{Id: []byte{byte(file)}, File: file, Device: device}
	if text != "" {
		r.Content = &wire.Content{Hashes: wire.JoinHashes([]wire.Hash{wire.Sum([]byte("the same start")), wire.Sum([]byte(text))})}
	}
	return r
}

func TestAnOrderListsWholeCopiesAndSaysIfThereAreMore(t *testing.T) {
	var ended Contents
	ended.Add(saved(2, "ana", "payroll"))
	ended.Add(saved(3, "ana", "payroll"))
	ended.Add(saved(4, "ana", ""))
	order := &wire.Order{}
	for _, r := range []*wire.Revision{saved(5, "ana", "other"), saved(6, "ana", ""), saved(7, "ana", "payroll")} {
		ended.NoteCopy(order, 9, r, "hr/payroll")
	}
	require.Len(t, order.Copies, 1)
	require.Equal(t, []byte{2}, order.Copies[0].Source)
	require.Nil(t, order.Copies[0].Revision.Content, "a secret's hash would be kept for good")
	require.False(t, order.MoreCopies)
	for range maxCopies {
		ended.NoteCopy(order, 9, saved(8, "ana", "payroll"), "")
	}
	require.Len(t, order.Copies, maxCopies)
	require.True(t, order.MoreCopies)

	purge := func(folder, file uint64) *Order {
		return &Order{Order: &wire.Order{Folder: &wire.Folder{Id: folder}, Purges: []*wire.Purge{{File: file}}}}
	}
	require.True(t, purge(9, 7).Ends(order.Copies[0]))
	require.False(t, purge(9, 8).Ends(order.Copies[0]))
	require.False(t, purge(1, 7).Ends(order.Copies[0]))
}

func TestOnlyMovesThatABackupCutInTwoAreUndone(t *testing.T) {
	moves := MovesOut{SinceNs: 10}
	leave := func(file uint64, device, text string, moved bool, timeNs int64) {
		moves.Add(saved(file, "author", text), nil)
		moves.Add(&wire.Revision{File: file, Device: device, Deleted: true, Moved: moved, TimeNs: timeNs}, nil)
	}
	leave(2, "ana", "before the backup", true, 9)
	leave(3, "ana", "only deleted", false, 11)
	leave(4, "ana", "arrived", true, 11)
	leave(5, "ana", "", true, 11)
	leave(6, "ben", "arrived", true, 11)
	leave(7, "ben", "", true, 11)
	leave(8, "cleo", "", true, 11)
	leave(9, "ben", "put back already", true, 11)
	moves.Add(saved(9, "admin", "put back already"), nil)
	var back []uint64
	for _, step := range moves.Undo([]*wire.Revision{saved(20, "ana", "arrived")}, func() []byte { return nil }) {
		back = append(back, step.Ops[0].File)
	}
	require.Equal(t, []uint64{6, 7, 8}, back)
}
