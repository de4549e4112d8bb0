package files_test

import (
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/faultdisk"
)

// storm troubles a member's disk and network for a few seconds.
func storm(m *member, random *rand.Rand) {
	for range 6 {
		time.Sleep(time.Duration(random.IntN(700)) * time.Millisecond)
		m.disk.Heal()
		switch random.IntN(6) {
		case 0:
			m.disk.Fill(random.IntN(20))
		case 1:
			calls := []faultdisk.Call{faultdisk.Reads, faultdisk.Syncs, faultdisk.Changes, faultdisk.AnyCalls}[random.IntN(4)]
			m.disk.Fail(faultdisk.Failure{Calls: calls, Err: syscall.EIO, Skip: random.IntN(20), Count: random.IntN(4)})
		case 2:
			_, _ = m.disk.Damage(faultdisk.Damage{Rot: faultdisk.FlipBit, Name: []string{"store", "drafts"}[random.IntN(2)], Offset: faultdisk.Anywhere})
		case 3:
			m.disconnect()
		case 4:
			m.connect()
		default:
			_, _ = m.Scrub(m.t.Context(), nil)
		}
	}
}

// The campaign knows what each save must come to, and so keeps to plain files. This
// has links, directories, databases and races, and asks only that the device recovers.
func TestConcurrentCallsOnAFailingDiskEndInAgreement(t *testing.T) {
	eachSeed(t, func(t *testing.T, s *servers, random *rand.Rand) {
		a, b := s.join("a"), s.join("b")
		for range 2 {
			var programs sync.WaitGroup
			for _, m := range []*member{a, a, b} {
				own := rand.New(rand.NewPCG(random.Uint64(), 0))
				programs.Go(func() { hammer(m.as(newEditor()), own) })
			}
			if random.IntN(3) == 0 {
				a.disk.CutPowerAfter(1 + random.IntN(400))
			}
			storm(a, random)
			programs.Wait()
			a.disk.Heal()
			a.disk.CutPowerAfter(0)
			if how := random.IntN(3); how == 0 || !a.disk.Running() {
				a.cutPower(faultdisk.LoseAny)
				a.start()
			} else if how == 1 {
				a.kill()
				a.start()
			}
			a.connect()
			settle(a, b)
			synctest.Wait()
			require.NoError(t, a.Audit())
		}
		require.Zero(t, b.Status().Repaired)
		b.tree()
		for range 3 { // What one held back comes to the other later.
			for _, m := range []*member{a, b} {
				for _, entry := range m.list("") {
					_ = m.tryRemoveAll(entry.Name)
				}
				settle(a, b)
			}
		}
		require.Empty(t, a.tree())
		require.Empty(t, b.tree())
		// A crash on a disk that could not write the index may leave a name under files/ until the next scrub.
		require.Empty(t, a.scrub().Damaged)
		require.Empty(t, requireSame(a, b))
	})
}
