package evidence

import (
	"context"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/held"
	"vouch/internal/device/store/index"
	"vouch/internal/device/tree"
	"vouch/internal/sim/faultdisk"
)

type idleHost struct{}

func (idleHost) Locked(work func())       { work() }
func (idleHost) Spawn(func())             {}
func (idleHost) Context() context.Context { return context.Background() }

func TestWhatFormat6KnewOfHeldFilesStillCounts(t *testing.T) {
	const table, half, stashed = tree.Table('S'), "the first half of a text", "0\n"
	state := faultdisk.New(faultdisk.Memory(), 1).Boot()
	rows, _, err := index.Open(state, new(sync.Mutex), 1)
	require.NoError(t, err)
	words := func(words ...uint64) []byte { return table.Key(words...)[1:] }
	rows.Put(table.Key(), words(0, xxh3.HashString("doc"), uint64(len(stashed)), 1))
	rows.Put(table.Key(1), words(uint64(len(half)), xxh3.HashString(half), 0, uint64(len(stashed)), xxh3.HashString(stashed), 0))
	for range 2 {
		ledger := New(Config{Host: idleHost{}, Index: rows, Table: table, Disk: state})
		ledger.Load(false)
		isHeld := func(name, text string, byGit bool) (isCopy bool) {
			save := held.Writing{Print: held.PrintOf(strings.NewReader(text), int64(len(text))), File: 7, Name: xxh3.HashString(name), SizeBefore: 99}
			for _, trace := range ledger.Traces() {
				isCopy = isCopy || trace.Weigh(&held.Save{Writing: save, By: held.Program{Line: []finished.ID{1}, IsVersionControl: byGit}}).IsCopy
			}
			return isCopy
		}
		require.Equal(t, []bool{true, true, true}, []bool{isHeld("doc", "", true), isHeld("any", half, false), isHeld("any", stashed, true)})
		require.Equal(t, []bool{false, false, false}, []bool{isHeld("other", "", true), isHeld("any", strings.ToUpper(half), false), isHeld("any", stashed, false)})
	}
}
