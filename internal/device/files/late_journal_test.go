package files_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/known"
)

func TestACopiedDatabaseIsMarkedIfItsJournalComesLate(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("db", databaseHeader+noise(1, 512-len(databaseHeader)))
		time.Sleep(time.Minute) // Its source cannot be seen, as in an archive.
		var fault error
		if len(s.story()) > 0 {
			fault = errors.New("the database left without its journal")
		}
		known.Fails(t, "without its journal", fault)
		a.write("db-journal", "")
		a.wait()
		require.Empty(t, s.markOn("db"))
		a.write("db-journal", journalHeader+"old")
		a.wait()
		require.Contains(t, s.markOn("db"), "before its SQLite journal came")
	})
}
