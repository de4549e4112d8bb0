package database

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyACopierThatGoesOnMayPauseBeforeTheJournal(t *testing.T) {
	copies, began := NewCopies[string](), time.Unix(0, 0)
	awaitedAfter := func(wait time.Duration) bool { return copies.StillCopying(1, began.Add(wait)) }
	copies.NoteSave(&File{Inode: 1, Size: 512, Bytes: strings.NewReader("SQLite format 3\x00" + strings.Repeat("x", 496))}, "tar", began)
	require.False(t, awaitedAfter(2*time.Second))
	copies.NoteWrite("tar", began.Add(9*time.Second))
	require.True(t, awaitedAfter(12*time.Second))
	require.False(t, awaitedAfter(14*time.Second))
}
