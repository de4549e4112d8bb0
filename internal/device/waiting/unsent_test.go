package waiting

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/disk"
)

func TestNotesOfUnsentWorkTakeBoundedMemory(t *testing.T) {
	memory, err := disk.Open(t.TempDir())
	require.NoError(t, err)
	defer memory.Close()
	unsent, _, _ := OpenUnsent(memory, 1)
	for file := range uint64(3 * maxNotes) {
		unsent.Add(&Note{File: file, Serial: file, Sum: 1})
		unsent.Write(file)
	}
	unsent.Close()
	_, _, notes := OpenUnsent(memory, 1)
	require.Len(t, notes, maxNotes)
}
