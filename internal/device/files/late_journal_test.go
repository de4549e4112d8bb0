package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACopiedDatabaseIsMarkedIfItsJournalComesLate(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("db", databaseHeader+noise(1, 512-len(databaseHeader)))
		time.Sleep(time.Minute) // Its source cannot be seen, as in an archive.
		a.write("db-journal", "")
		a.wait()
		require.Empty(t, s.markOn("db"))
		a.write("db-journal", journalHeader+"old")
		a.wait()
		require.Contains(t, s.markOn("db"), "before its SQLite journal came")
	})
}
