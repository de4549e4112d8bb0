// Package packaging holds what goes into the Debian package.
package packaging

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/demo"
)

func run(t *testing.T, dir string, argv ...string) string {
	t.Helper()
	var stderr strings.Builder
	cmd := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	cmd.Dir, cmd.Stderr = dir, &stderr
	output, err := cmd.Output()
	require.NoError(t, err, "%v\n%s", argv, &stderr)
	return strings.TrimSpace(string(output))
}

// requireMainJob runs an installed program with no checkout and no Go in sight.
func requireMainJob(t *testing.T, program string) {
	t.Helper()
	dir := t.TempDir()
	cluster := exec.Command(program, "demo", "--dir", dir)
	cluster.Dir, cluster.Env, cluster.Stderr = dir, []string{"PATH=/usr/bin:/bin"}, os.Stderr
	require.NoError(t, cluster.Start())
	defer func() {
		require.NoError(t, cluster.Process.Signal(syscall.SIGTERM))
		require.NoError(t, cluster.Wait())
	}()
	require.Eventually(t, func() bool {
		_, err := demo.ReadLayout(dir)
		return err == nil
	}, 4*time.Minute, 20*time.Millisecond)
	one, two := filepath.Join(dir, "dev1/mount/shared"), filepath.Join(dir, "dev2/mount/shared")
	require.NoError(t, os.WriteFile(filepath.Join(one, "hello"), []byte("installed"), 0o644))
	run(t, one, program, "wait", "--timeout", "4m")
	run(t, two, program, "wait", "--timeout", "4m")
	require.Equal(t, "installed", run(t, two, "cat", "hello"))
}

func TestGoInstall(t *testing.T) {
	t.Parallel()
	bin := t.TempDir()
	run(t, "..", "env", "GOBIN="+bin, "CGO_ENABLED=0", "go", "install", "./cmd/vouch")
	require.Regexp(t, `^vouch \S+ \(protocol`, run(t, bin, bin+"/vouch", "version"))
	requireMainJob(t, bin+"/vouch")
}

func TestDebianPackage(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("dpkg-deb"); err != nil {
		t.Skip("dpkg-deb is not installed")
	}
	root := t.TempDir()
	deb := run(t, ".", "env", "VERSION=1.2.3", "./build-deb", t.TempDir())
	require.Equal(t, "1.2.3", run(t, root, "dpkg-deb", "--field", deb, "Version"))
	run(t, root, "dpkg-deb", "--extract", deb, root)
	program := root + "/usr/bin/vouch"
	require.Contains(t, run(t, root, program, "version"), "vouch 1.2.3 ")
	require.Contains(t, run(t, root, "cat", "usr/share/bash-completion/completions/vouch"), "__start_vouch")
	require.FileExists(t, root+"/usr/share/doc/vouch/changelog.gz")
	require.Empty(t, brokenLinks(t, os.DirFS(root+"/usr/share/doc/vouch")))
	require.FileExists(t, root+"/usr/lib/vouch/samba/vouch.so")

	units, err := filepath.Glob(root + "/usr/lib/systemd/*/*.service")
	require.NoError(t, err)
	require.FileExists(t, root+"/usr/lib/systemd/system/sockets.target.wants/vouch-exits.socket")
	require.Len(t, units, 8)
	for _, unit := range units {
		// Asking for help checks the unit's command and flags without running it.
		command := strings.Fields(run(t, root, "sed", "-n", "s|^ExecStart=|"+root+"|p", unit))
		require.Contains(t, run(t, root, append(command, "--help")...), "Usage:\n  vouch "+command[1])
		require.Contains(t, run(t, root, command[0], "--version"), "1.2.3")
	}
	requireMainJob(t, program)
}
