package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestAFarmRedoesAndDeletesItsOutputsUnaided(t *testing.T) {
	t.Parallel()
	const frames = 40
	bed := testbed.Start(t, 2)
	first, second := bed.Device(1), bed.Device(2)
	bed.RunAdmin("folder", "threshold", "shared", "10").OK()
	require.NoError(t, os.MkdirAll(first.Path("film/renders"), 0o755))
	first.Write("film/.vouchoutputs", "/renders/\n")
	bed.Sync()
	isCalm := func() {
		t.Helper()
		bed.Sync()
		for _, d := range []testbed.Device{first, second} {
			require.Equal(t, "shared: synced\n", d.Run("status", d.Path("")).OK())
			require.Empty(t, d.Status().Problems)
		}
	}
	for i, render := range []string{"head -c 9000 /dev/urandom >$f", "head -c 9000 /dev/urandom >$f", "head -c 900 /dev/urandom >$f.tmp; mv $f.tmp $f", "rm $f; head -c 9000 /dev/urandom >$f"} {
		shell(t, bed.Device(1+i%2).Path("."), fmt.Sprintf("mkdir -p film/renders/shot; cd film/renders/shot; for f in $(seq %d); do %s; done", frames, render))
		isCalm()
		require.Equal(t, first.Read("film/renders/shot/1"), second.Read("film/renders/shot/1"))
	}
	shell(t, first.Path("."), "rm -r film/renders/shot")
	isCalm()
	require.NoDirExists(t, second.Path("film/renders/shot"))

	shell(t, first.Path("."), "cd film/renders; for f in 1 2 3; do seq 2000 >$f.log; done")
	bed.Sync()
	shell(t, second.Path("."), "cd film/renders; for f in 1 2 3; do head -c 9000 /dev/urandom >$f.log; done")
	second.Run("wait").Fails(1, "brake")
}

func TestANodeThatKeepsNothingStillKnowsTheOutputs(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	first, second := bed.Device(1), bed.Device(2)
	second.Run("evict", second.Path("")).OK()
	first.Write(".vouchoutputs", "*.frame\n")
	first.Write("1.frame", "first")
	bed.Sync()
	require.Contains(t, second.Run("status", second.Path("1.frame")).OK(), "on-demand")
	shell(t, second.Path("."), "echo second >1.frame")
	bed.Sync()
	require.Contains(t, first.Run("status", first.Path("1.frame")).OK(), "synced")
}

func TestAHeldOutputGivesWayToALaterRevision(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	node, other := bed.Device(1), bed.Device(2)
	node.Write(".vouchoutputs", "*.frame\n")
	node.Write("old.frame", "whole")
	bed.Sync()
	shell(t, node.Path("."), `! sh -c 'exec >>old.frame; echo half; kill -9 $$'`)
	hold(t, node, "new.frame", "half")
	hold(t, node, "work", "half")
	require.Equal(t, 3, node.Status().Held)
	late := exec.Command("sh", "-c", `exec >"$0"; echo half; read -r _`, node.Path("late.frame"))
	_, err := late.StdinPipe()
	require.NoError(t, errors.Join(err, late.Start()))
	soon(t, "it is being written", func() bool {
		content, _ := os.ReadFile(node.Path("late.frame"))
		return len(content) > 0
	})
	names := []string{"old.frame", "new.frame", "late.frame", "work"}
	for _, name := range names {
		other.Write(name, "redone")
	}
	other.Wait()
	node.Run("wait").Fails(3, "work")
	require.NoError(t, late.Process.Kill())
	require.Error(t, late.Wait())
	node.Run("wait").Fails(3, "work")
	for i, want := range []string{"redone", "redone", "redone", "half"} {
		require.Equal(t, want, node.Read(names[i]), names[i])
	}
	status := node.Status()
	require.Equal(t, []int{1, 3}, []int{status.Held, status.Quarantined})
}

func TestOnlyOneDeviceClaimsAVersionsName(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	winner, loser := bed.Device(1), bed.Device(2)
	require.NoError(t, os.Mkdir(winner.Path("shot"), 0o755))
	require.Contains(t, winner.Run("lock", winner.Path("shot/v003")).Stderr, "does not exist yet")
	bed.Sync()
	loser.Run("lock", loser.Path("shot/v003")).Fails(1, "locked by dev1")
	require.ErrorIs(t, os.Mkdir(loser.Path("shot/v003"), 0o755), os.ErrPermission)
	loser.Run("lock", loser.Path("typo/v003")).Fails(1, "no such file")
	loser.Run("lock", loser.Path("")).Fails(1, "whole folder")

	require.NoError(t, os.Mkdir(winner.Path("shot/v003"), 0o755))
	bed.Sync()
	require.ErrorIs(t, os.Remove(loser.Path("shot/v003")), os.ErrPermission)
	loser.Write("shot/v003/1.frame", "from the farm")
	bed.Sync()
	require.Equal(t, "from the farm", winner.Read("shot/v003/1.frame"))
	winner.Run("unlock", winner.Path("shot/v003")).OK()
	loser.Run("lock", loser.Path("shot/v003")).OK()
	require.Contains(t, winner.Run("locks").OK(), "shared/shot/v003")
	winner.Run("lock", winner.Path("shot/v003/1.frame")).OK()
	require.Equal(t, "Broke the lock of dev2 on shared/shot/v003.\n", bed.RunAdmin("lock", "break", "shared/shot/v003").OK())

	winner.Run("lock", winner.Path("v004")).OK()
	require.NoError(t, os.Mkdir(winner.Path("v004"), 0o755))
	winner.Run("unlock", winner.Path("v004")).OK()
	loser.Run("lock", loser.Path("v004")).OK()
	require.DirExists(t, loser.Path("v004"))
	loser.Run("lock", loser.Path("v005")).OK()
	loser.Run("unlock", loser.Path("v005")).OK()
	winner.Run("lock", winner.Path("v005")).OK()
}
