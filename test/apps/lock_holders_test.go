package apps

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFlockOutlastsATornPidFileAndALostIndex(t *testing.T) {
	bed, a, _ := pair(t)
	sh(t, a, "echo 1 >job")
	bed.Sync()
	shell := startSession(t, a, "bash", "echo answered")
	shell.do("exec 9>job; flock 9; echo 2 >&9")
	for _, losesIndex := range []bool{false, true, false} {
		if bed.Kill(a.Name); losesIndex {
			require.NoError(t, os.RemoveAll(filepath.Join(a.State, "index")))
		}
		bed.Restart(a.Name)
		a.Wait()
		require.Equal(t, "taken", sh(t, a, "flock -n job echo free || echo taken"), losesIndex)
	}
	shell.do("exec 9>&-")
	require.Equal(t, "free", sh(t, a, "flock -w 60 job echo free"))
}

func TestUnlockDoesNotPassWhatWasStoredThroughAMapping(t *testing.T) {
	need(t, "python3")
	bed, a, b := pair(t)
	a.Write("f", "old")
	bed.Sync()
	a.Run("lock", a.Path("f")).OK()
	program := startLocker(t, a)
	program.do(`import mmap; fd = rw("f"); m = mmap.mmap(fd, 0); m[:] = b"new"`)
	a.Run("unlock", a.Path("f")).Fails(1, "still being written")
	program.do("m.flush(); m.close(); os.close(fd)")
	a.Wait()
	a.Run("unlock", a.Path("f")).OK()
	b.Run("lock", b.Path("f")).OK()
	require.Equal(t, "new", b.Read("f"))
}

func TestAFlockOnAFileThatWasSavedByRenameOutlastsALostIndex(t *testing.T) {
	bed, a, _ := pair(t)
	for _, save := range []string{"echo 1 >job", "sed -i s/1/2/ job"} {
		sh(t, a, save)
		bed.Sync()
	}
	shell := startSession(t, a, "bash", "echo answered")
	shell.do("exec 9<job; flock 9")
	bed.Kill(a.Name)
	require.NoError(t, os.RemoveAll(filepath.Join(a.State, "index")))
	bed.Restart(a.Name)
	a.Wait()
	require.Equal(t, "taken", sh(t, a, "flock -n job echo free || echo taken"))
	shell.do("exec 9<&-")
	require.Equal(t, "free", sh(t, a, "flock -w 60 job echo free"))
}

func TestAFlockFollowsAFileThatIsRotatedAfterALostIndex(t *testing.T) {
	bed, a, _ := pair(t)
	a.Write("log", "1")
	bed.Sync()
	startSession(t, a, "bash", "echo answered").do("exec 9<log; flock 9")
	bed.Kill(a.Name)
	require.NoError(t, os.RemoveAll(filepath.Join(a.State, "index")))
	bed.Restart(a.Name)
	a.Wait()
	sh(t, a, "mv log log.1; echo 2 >log")
	bed.Sync()
	bed.Kill(a.Name)
	bed.Restart(a.Name)
	a.Wait()
	require.Equal(t, "free\ntaken", sh(t, a, "for f in log log.1; do flock -n $f echo free || echo taken; done"))
}

func TestARestartSpreadsNoFlockToARotatedFile(t *testing.T) {
	bed, a, _ := pair(t)
	a.Write("log", "1")
	bed.Sync()
	require.NoError(t, os.Rename(a.Path("log"), a.Path("log.1")))
	a.Write("log", "2")
	startSession(t, a, "bash", "echo answered").do("exec 9<log; flock 9")
	bed.Kill(a.Name)
	bed.Restart(a.Name)
	a.Wait()
	require.Equal(t, "taken\nfree", sh(t, a, "for f in log log.1; do flock -n $f echo free || echo taken; done"))
}
