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
	unsent, _ := OpenUnsent(memory)
	for file := range uint64(3 * maxNotes) {
		unsent.Add(&Note{File: file, Serial: file, Sum: 1})
		unsent.Write(file)
	}
	unsent.Close()
	_, notes := OpenUnsent(memory)
	require.Len(t, notes, maxNotes)
}
