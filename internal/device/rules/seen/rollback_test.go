package seen_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/seen"
)

func TestARevisionThatHasBeenReadStandsInForNoLostSave(t *testing.T) {
	const doc, lost, older, newer = 1, 10, 11, 12
	for _, isRead := range []bool{false, true} {
		var now int64
		describe := func(seen.Process) (seen.ProcessInfo, bool) { return seen.ProcessInfo{Stamp: 1}, true }
		table := seen.NewTable(describe, func() int64 { now++; return now }, func(seen.Entry) {})
		save := file(doc, doc, lost, 0)
		save.Revision = seen.ID{1}
		table.Program(1).Read(save)
		table.Sent(doc, save.Version)
		table.GoBack()
		table.LoseUnsent(doc, save.Revision)

		if table.ShowRevision(doc, older, true); isRead {
			table.Program(2).Read(file(doc, doc, older, 0))
		}
		table.ShowRevision(doc, newer, true)
		require.Equal(t, isRead, table.Arriving(doc, newer).Theirs == newer, "it is news only once the older has a reader")
	}
}
