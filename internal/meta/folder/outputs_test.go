package folder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/formats"
	"vouch/internal/wire"
)

func TestOutputsAreNoPartOfAMassChange(t *testing.T) {
	for format, counted := range map[uint32]int{formats.Outputs: 1, formats.Outputs - 1: 2} {
		w := newWorld(t)
		w.Format = format
		frame, work := w.write(w.put("frame", "1"), "2"), w.write(w.put("work", "1"), "2")
		frame.Output = true
		_, added := w.Commit(testFolder, "dev2", frame, work)
		rest, err := WithoutFinishing(w.View(), &wire.FolderCommit{Folder: testFolder, Revisions: added})
		require.NoError(t, err)
		require.Len(t, rest.Revisions, counted)
	}
}
