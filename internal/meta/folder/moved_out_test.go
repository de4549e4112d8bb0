package folder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/formats"
	"vouch/internal/wire"
)

func TestTheAlarmIsSparedADeletionThatEndsAMoveOut(t *testing.T) {
	for format, spared := range map[uint32]bool{formats.MovesOut: true, formats.MovesOut - 1: false} {
		w := newWorld(t)
		w.Format = format
		op := w.on(w.put("frame", "1"), wire.Op_DELETE)
		op.Moved = true
		result := w.Apply(&wire.ShardCommand{Commits: []*wire.ShardCommit{{Folder: testFolder, Device: "dev2", Ops: []*wire.Op{op}}}})
		require.Equal(t, spared, result.Commits[0].VersionControl)
	}
}
