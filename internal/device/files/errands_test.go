package files_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/faultdisk"
)

func TestASaveOnItsWayToQuarantineOutlastsARestart(t *testing.T) {
	for _, age := range []time.Duration{0, time.Minute} {
		for _, end := range []func(*member){(*member).stop, (*member).kill} {
			inBubble(t, func(t *testing.T, s *servers) {
				a := s.join("a")
				a.write("db-journal", journalHeader+"old")
				a.write("db", databaseHeader+"new")
				time.Sleep(age)
				a.disk.Fail(faultdisk.Failure{Calls: faultdisk.Changes, Under: "quarantine", Err: syscall.ENOSPC})
				require.ErrorIs(t, a.Discard("shared/db"), syscall.ENOSPC)
				time.Sleep(time.Minute)
				end(a)
				a.disk.Heal()
				a.comeBack()
				a.wait()
				require.Equal(t, tree{"db": databaseHeader + "new", "db-journal": journalHeader + "old"}, a.keptAside())
				time.Sleep(time.Minute)
				require.NoError(t, a.Audit())
				require.Zero(t, a.bodyBytes())
			})
		}
	}
}
