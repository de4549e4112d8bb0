package mount

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestHelperMountsAndADeadMountIsCleared(t *testing.T) {
	if _, err := exec.LookPath(fusermount); err != nil {
		t.Skip(fusermount + " is not installed")
	}
	dir, state := filepath.Join(t.TempDir(), "a mount"), `/a state, with\commas`
	require.NoError(t, os.Mkdir(dir, 0o700))
	fd, err := Config{Point: Point{state, dir}}.attachAsUser()
	require.NoError(t, err)
	require.NoError(t, unix.Close(fd))
	points, err := List()
	require.NoError(t, err)
	require.Contains(t, points, Point{State: state, Dir: dir})
	_, err = os.Stat(dir)
	require.Error(t, err)

	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(dir, link))
	require.NoError(t, Clear(state, link))
	require.DirExists(t, dir)
}

func TestAMissingHelperSaysWhatToInstall(t *testing.T) {
	t.Setenv("PATH", t.TempDir())
	_, err := Config{Point: Point{"/state", t.TempDir()}}.attachAsUser()
	require.ErrorContains(t, err, "install the fuse3 package")
}
