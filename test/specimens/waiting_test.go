//go:build linux

package specimens

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"vouch/internal/meta/metaclient"
	"vouch/internal/testbed"
	"vouch/internal/wire"
)

const discarded = "half of a report, which left the mount before it was discarded"

var takes = []string{"take one", "take two", "take three"}

// A waiting specimen has what a device keeps outside its queue: a move to another folder whose deletion
// waits for its copy, evidence against bytes that are gone, and the saves of a new file that has no op yet.
func TestWriteWhatWaits(t *testing.T) {
	archive := newArchive(t, "waiting")
	bed := testbed.Start(t, 1)
	dev := bed.Device(1)
	bed.RunAdmin("folder", "create", "archive").OK()
	bed.RunAdmin("member", "add", "archive", "dev1").OK()
	require.Eventually(t, func() bool { _, err := os.Stat(dev.Path("../archive")); return err == nil }, testbed.Patience, 50*time.Millisecond)
	dev.Write("moved", sent)
	dev.Wait()
	require.Eventually(t, func() bool { return bed.RunAdmin("fsck").Code == 0 }, testbed.Patience, 100*time.Millisecond)
	dev.Run("pause").OK()

	require.NoError(t, exec.Command("mv", dev.Path("moved"), dev.Path("../archive")).Run())
	require.Error(t, exec.Command("sh", "-c", `exec >"$0"; printf %s "$1"; kill -9 $$`, dev.Path("report"), discarded).Run())
	require.Eventually(t, func() bool { return dev.Status().Held == 1 }, testbed.Patience, 50*time.Millisecond)
	require.NoError(t, exec.Command("cp", dev.Path("report"), t.TempDir()).Run())
	dev.Run("discard", dev.Path("report")).OK()
	time.Sleep(5 * time.Second) // Lets the deletion settle.
	for _, take := range takes {
		file, err := os.OpenFile(dev.Path("mix.part"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
		require.NoError(t, err)
		_, err = file.WriteString(take)
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		require.NoError(t, file.Close())
	}
	killAndPack(t, bed, "dev1", archive)
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(archive+".boot", fmt.Appendln(nil, xxh3.Hash(id)), 0o644))
}

func TestWhatWaitedGoesOn(t *testing.T) {
	eachSpecimen(t, "waiting", func(t *testing.T, s *specimen) {
		ctx := patiently(t)
		boot, err := os.ReadFile(s.from + ".boot") // Under any other, the kill passes for a power cut.
		require.NoError(t, err)
		_, err = fmt.Sscan(string(boot), &s.boot)
		require.NoError(t, err)
		dev, folder := s.startDevice()
		requireTree(t, folder, map[string]string{"mix.part": takes[2]})
		meta := s.startServers().Meta.(*metaclient.Client)
		dev.Resume()
		requireSentOnce(t, dev, folder, map[string]string{"mix.part": takes[2]}, map[string][]string{
			"mix.part": {"created " + takes[0], "edited " + takes[1], "edited " + takes[2]},
			"moved":    {"created " + sent, "deleted "},
		})
		requireHistory(ctx, t, dev, "archive/moved", []string{"created " + sent})

		shared, err := meta.Folder(ctx, "shared")
		require.NoError(t, err)
		history, err := meta.History(ctx, &wire.HistoryRequest{Folder: shared.Id, Path: []byte("moved")})
		require.NoError(t, err)
		require.True(t, history.Revisions[1].Moved, "the deletion is known to end a move")

		back := exec.Command("dd", "of="+filepath.Join(folder, "back"))
		back.Stdin = strings.NewReader(discarded)
		require.NoError(t, back.Run())
		require.NoError(t, dev.Wait(ctx))
		require.Equal(t, 1, dev.Status().Held, "the discarded bytes are known again")
	})
}

func TestAPowerCutLeavesAWaitingMoveInBothFolders(t *testing.T) {
	eachSpecimen(t, "waiting", func(t *testing.T, s *specimen) {
		s.boot = 1
		dev, folder := s.startDevice()
		s.startServers()
		dev.Resume()
		requireSentOnce(t, dev, folder, map[string]string{"mix.part": takes[2], "moved": sent}, map[string][]string{"moved": {"created " + sent}})
		requireHistory(patiently(t), t, dev, "archive/moved", []string{"created " + sent})
	})
}
