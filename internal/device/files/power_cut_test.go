package files_test

import (
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/sim/faultdisk"
)

func TestADeviceStartsWithABrokenDatabaseBesideItsSealedLog(t *testing.T) {
	for range 20 { // Recovery meets the two in either order.
		inBubble(t, func(t *testing.T, s *servers) {
			a, log := s.join("a"), "\x37\x7f\x06\x82"+strings.Repeat("\x00", 28)+"commits"
			a.open("db", os.O_RDWR|os.O_CREATE).write(databaseHeader + noise(2, 81920))
			open := a.open("db-wal", os.O_RDWR|os.O_CREATE).write(log).sync()
			a.disk.Fail(faultdisk.Failure{Calls: faultdisk.Changes, Under: "index"})
			_ = a.Flush(open.handle, files.Closer{Process: open.process})
			a.Release(open.handle)
			time.Sleep(time.Second)
			a.disk.Heal()
			a.cutPower(faultdisk.LoseNothing)
			bodies, err := a.disk.Files("store")
			require.NoError(t, err)
			for _, body := range bodies { // Only the database is that long.
				_, _ = a.disk.Damage(faultdisk.Damage{Rot: faultdisk.FlipByte, Name: body, Offset: 40_000})
			}
			a.start()
			a.connect()
			a.wait()
			require.Empty(t, s.story())
			require.Contains(t, slices.Collect(maps.Values(a.keptAside())), log)
		})
	}
}

func TestAPowerCutJustAfterASaveByUnlinkDeletesNothing(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "first")
		time.Sleep(time.Minute)
		a.disconnect()
		saver := a.program()
		saver.remove("doc")
		a.open("notes", overwrite).write("unrelated").sync().close()
		saver.write("doc", "second")
		a.cutPower(faultdisk.LoseEverything)
		a.boots++
		a.comeBack()
		_, err := s.join("b").tryRead("doc")
		require.NoError(t, err)
	})
}

func TestAPowerCutUndoesOnlyADeletionThatMayHaveBegunASave(t *testing.T) {
	for name, c := range map[string]struct {
		steps, synced string
		stays         bool
	}{
		"another directory was synced": {"rm d/doc", "shared", true},
		"it was moved to a backup":     {"mv d/doc d/doc~", "shared", true},
		"its directory was synced":     {"rm d/doc", "shared/d", false},
		"it had settled":               {"rm d/doc;s", "shared", false},
		"it was renamed over another":  {"mv d/doc other", "shared", false},
		"its directory went too":       {"rm d", "shared", false},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a := s.join("a")
				a.write(".vouchignore", "*~\n")
				a.play("md d;w d/doc;w other")
				time.Sleep(time.Minute)
				a.play(c.steps)
				directory, err := a.Resolve(c.synced)
				require.NoError(t, err)
				require.NoError(t, a.SyncDir(directory.Node))
				a.cutPower(faultdisk.LoseEverything)
				a.boots++
				a.comeBack()
				b := s.join("b")
				settle(a, b)
				_, stays := b.tree()["d/doc"]
				require.Equal(t, c.stays, stays)
			})
		})
	}
}
