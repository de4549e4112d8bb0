package devicecmd

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/report"
	"vouch/internal/device/store/quarantine"
	"vouch/internal/wire"
)

func TestAJournalBelongsToTheDatabaseThatWasSetAsideWithIt(t *testing.T) {
	at := func(id, path, reason string, second int64) quarantine.Item {
		return quarantine.Item{ID: id, Path: path, Reason: reason, Time: time.Unix(second, 0)}
	}
	items := []quarantine.Item{
		at("0", "f/db", "discarded", 0), at("1", "f/db-journal", "discarded", 1),
		at("2", "f/db", "discarded", 10),
		at("3", "f/db-journal", "discarded", 20), at("4", "f/db", "torn", 20), at("5", "f/db", "discarded", 21),
		at("6", "f/db-wal", "discarded", 9000),
	}
	for i, owner := range []int{0, 0, 2, 5, 4, 5, 6} {
		require.Equal(t, items[owner], ownerOf(items[i], items))
	}
	require.Empty(t, journalsOf(items[2], items))
}

func TestARestoreThatFailsLeavesTheDatabaseAndJournalThatWereThere(t *testing.T) {
	dir := t.TempDir()
	file := func(name, text string) string {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
		return filepath.Join(dir, name)
	}
	items := []quarantine.Item{{ID: "0", Path: "f/db", File: filepath.Join(dir, "lost")}, {ID: "1", Path: "f/db-journal", File: file("kept", "old")}}
	db := file("db", "live")
	require.ErrorIs(t, copyWithJournals(items[0], items, db), os.ErrNotExist)
	require.NoFileExists(t, db+"-journal")

	file("lost", "old")
	file("db-journal", "live")
	require.ErrorContains(t, copyWithJournals(items[0], items, db), "another database")
	for _, path := range []string{db, db + "-journal"} {
		text, _ := os.ReadFile(path)
		require.Equal(t, "live", string(text))
	}
}

func TestAnItemWhoseBytesHaveChangedIsNotRestored(t *testing.T) {
	hash := wire.Sum([]byte("good"))
	for _, rotten := range []int{0, 1} {
		kept, home := t.TempDir(), t.TempDir()
		var items []quarantine.Item
		for _, name := range []string{"db", "db-journal"} {
			items = append(items, quarantine.Item{ID: name, Path: "f/" + name, File: filepath.Join(kept, name), Sum: quarantine.Sum(hex.EncodeToString(hash[:]))})
			require.NoError(t, os.WriteFile(filepath.Join(kept, name), []byte("good"), 0o600))
		}
		require.NoError(t, copyWithJournals(items[0], items, filepath.Join(t.TempDir(), "db")))
		require.NoError(t, os.WriteFile(items[rotten].File, []byte("gold"), 0o600))
		require.ErrorIs(t, copyWithJournals(items[0], items, filepath.Join(home, "db")), quarantine.ErrChanged)
		left, err := os.ReadDir(home)
		require.NoError(t, err)
		require.Empty(t, left)
	}
}

func TestAnItemOfAnotherFolderIsNoJournalAndHasNoHomeByItsName(t *testing.T) {
	items := []quarantine.Item{{ID: "0", Path: "f/db", Folder: 1}, {ID: "1", Path: "f/db-journal", Folder: 2, Homeless: true}}
	require.Empty(t, journalsOf(items[0], items))
	_, err := homeOf(items[1], report.Occupant{}, target{mount: t.TempDir()})
	require.ErrorContains(t, err, "--to")
}
