// Package apps runs real programs, and the failures reported against other
// sync products, on real mounts.
package apps

import (
	"context"
	"crypto/rand"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestMain(m *testing.M) { testbed.Main(m) }

// pair starts a cluster with two devices.
func pair(t *testing.T) (bed *testbed.Bed, a, b testbed.Device) {
	t.Helper()
	t.Parallel()
	bed = testbed.Start(t, 2)
	return bed, bed.Device(1), bed.Device(2)
}

// need skips a test whose program is missing, except in CI, which installs them all.
func need(t *testing.T, programs ...string) {
	t.Helper()
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil && os.Getenv("CI") == "" {
			t.Skipf("%s is not installed", program)
		}
	}
}

func needRoot(t *testing.T) {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("making a small disk needs root")
	}
}

// shell prepares a script. It has a scratch directory, outside any mount, in $OUTSIDE.
func shell(t *testing.T, dir, script string) *exec.Cmd {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), testbed.Patience)
	t.Cleanup(cancel)
	// The shell changes directory itself: between fork and exec, Go cannot wait for a mount.
	cmd := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", `cd "$0"`+"\n"+script, dir)
	cmd.Env = append(os.Environ(), "OUTSIDE="+t.TempDir(), "LC_ALL=C.UTF-8", "GIT_CONFIG_GLOBAL=/dev/null",
		"GIT_AUTHOR_NAME=a", "GIT_AUTHOR_EMAIL=a@example.com", "GIT_COMMITTER_NAME=a", "GIT_COMMITTER_EMAIL=a@example.com")
	// A failed test must not leave the script's children running.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	cmd.WaitDelay = time.Second
	return cmd
}

// sh runs a script in a device's folder and returns what it printed.
func sh(t *testing.T, d testbed.Device, script string) string {
	t.Helper()
	output, err := shell(t, d.Path("."), script).CombinedOutput()
	require.NoError(t, err, "%s\n%s", script, output)
	return strings.TrimSpace(string(output))
}

func random(size int) string {
	data := make([]byte, size)
	rand.Read(data)
	return string(data)
}

// commits counts the revisions of the whole folder.
func commits(d testbed.Device) int { return len(d.History(".")) }

// settle is how every case ends: the devices agree, commits have stopped, and
// unrelated files still sync. It returns the tree.
func settle(t *testing.T, bed *testbed.Bed) map[string]string {
	t.Helper()
	bed.Sync()
	tree := bed.RequireSame()
	before := commits(bed.Device(1))
	bed.Sync()
	require.Equal(t, before, commits(bed.Device(1)), "commits go on with nobody writing")
	last := bed.Device(len(bed.Devices))
	last.Write("unrelated", "still syncing")
	bed.Sync()
	require.Equal(t, "still syncing", bed.Device(1).Read("unrelated"))
	require.NoError(t, os.Remove(last.Path("unrelated")))
	bed.Sync()
	for n := range bed.Devices {
		require.Zero(t, bed.Device(n+1).Status().Pending)
	}
	return tree
}

// requireUntroubled is settle for work that nothing went wrong with.
func requireUntroubled(t *testing.T, bed *testbed.Bed) map[string]string {
	t.Helper()
	tree := settle(t, bed)
	for n := range bed.Devices {
		status := bed.Device(n + 1).Status()
		require.Empty(t, status.Problems)
		status.Problems = nil
		require.Equal(t, testbed.Status{Connected: true}, status, "dev%d", n+1)
	}
	return tree
}

// contents returns the content of every regular file in a device's folder, by name.
func contents(t *testing.T, d testbed.Device) map[string]string {
	t.Helper()
	all := map[string]string{}
	for name, description := range testbed.Tree(t, d.Path(".")) {
		if strings.Contains(description, " bytes, ") {
			all[name] = d.Read(name)
		}
	}
	return all
}

func conflictCopies(t *testing.T, d testbed.Device) []string {
	t.Helper()
	var copies []string
	for name := range testbed.Tree(t, d.Path(".")) {
		if strings.Contains(filepath.Base(name), "conflict") {
			copies = append(copies, name)
		}
	}
	slices.Sort(copies)
	return copies
}

func offline(devices ...testbed.Device) {
	for _, d := range devices {
		d.Run("pause").OK()
	}
}

// online reconnects devices one after another, so that the first one's changes win.
func online(devices ...testbed.Device) {
	for _, d := range devices {
		d.Run("resume").OK()
		d.Wait()
	}
}

type quarantined struct{ ID, Path, Reason, File string }

func quarantine(d testbed.Device) (items []quarantined) {
	d.Run("quarantine", "list", "--json").JSON(&items)
	return items
}

// counters are the parts of `vouch status` that the fixed interface lacks.
type counters struct {
	Sent     int `json:"sent_bytes"`
	Received int `json:"received_bytes"`
	Stored   int `json:"stored_bytes"`
}

func count(d testbed.Device) (c counters) {
	d.Run("status", "--json").JSON(&c)
	return c
}

func eventually(t *testing.T, what string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testbed.Patience); !condition(); time.Sleep(10 * time.Millisecond) {
		require.False(t, time.Now().After(deadline), "gave up waiting until %s", what)
	}
}

func reports(d testbed.Device, words string) bool {
	return slices.ContainsFunc(d.Status().Problems, func(p struct{ Path, Message string }) bool {
		return strings.Contains(strings.ToLower(p.Path+": "+p.Message), strings.ToLower(words))
	})
}
