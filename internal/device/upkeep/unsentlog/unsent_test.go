package unsentlog

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/disk"
)

func TestNotesOfUnsentWorkTakeBoundedMemory(t *testing.T) {
	memory, err := disk.Open(t.TempDir())
	require.NoError(t, err)
	defer memory.Close()
	unsent, _, _ := OpenUnsent(memory, Key{}, 1)
	for file := range uint64(3 * maxNotes) {
		unsent.Add(&Note{File: file, Serial: file, Sum: 1})
		unsent.Write(file)
	}
	unsent.Close()
	_, _, notes := OpenUnsent(memory, Key{}, 1)
	require.Len(t, notes, maxNotes)
}

func TestOnlyTheStatesKeyReadsTheNamesInNotes(t *testing.T) {
	home, err := disk.Open(t.TempDir())
	require.NoError(t, err)
	defer home.Close()
	note := &Note{Op: Op{Path: []byte("to"), From: []byte("from"), Hashes: []byte("sum"), Target: []byte("target")}, FolderName: "takeover", File: 7, Serial: 1, Sum: 1}
	unsent, _, _ := OpenUnsent(home, Key{1}, 1)
	unsent.Add(note)
	unsent.Write(1)
	unsent.Close()

	lines, err := readLines(home, UnsentName)
	require.NoError(t, err)
	var stored Note
	require.NoError(t, json.Unmarshal(lines[0], &stored))
	require.Zero(t, stored.names())
	_, _, notes := OpenUnsent(home, Key{1}, 1)
	require.Equal(t, []*Note{note}, notes)
	_, _, notes = OpenUnsent(home, Key{2}, 1)
	require.Contains(t, string(notes[0].Path), "former key")
}
