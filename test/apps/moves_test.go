package apps

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"vouch/internal/testbed/known"
	"vouch/internal/wire"
)

func TestPathsFollowAColleaguesMove(t *testing.T) {
	bed, a, b := pair(t)
	sh(t, a, "mkdir -p project/src other; echo x > project/src/f")
	bed.Sync()
	inside := startSession(t, a, "bash", "echo answered")
	inside.do("cd project/src; exec 7< f 8< ..")
	top, err := filepath.EvalSymlinks(a.Path("."))
	require.NoError(t, err)
	for _, step := range []struct{ change, parent, directory string }{
		{"mv project renamed", "renamed", "renamed/src"},
		{"mv renamed/src renamed/lib", "renamed", "renamed/lib"},
		{"mkdir -p new/deep; mv renamed new/deep/p; mkdir renamed", "new/deep/p", "new/deep/p/lib"},
		{"mv new x; mv other new; mv x other", "other/deep/p", "other/deep/p/lib"},
		{"mv other/deep/p/lib .; mv other lib", "lib/other/deep/p", "lib"},
	} {
		offline(a) // So that the steps arrive together.
		sh(t, b, step.change)
		b.Wait()
		online(a)
		bed.Sync()
		// No program looks the new path up.
		want := []string{top + "/" + step.directory, top + "/" + step.directory + "/f", top + "/" + step.parent}
		require.Equal(t, strings.Join(want, "\n"), inside.do("readlink /proc/self/{cwd,fd/7,fd/8}"), step.change)
	}
	require.Equal(t, top+"/lib", inside.do("env pwd -P"))
}

func TestAPathFollowsAMoveOutOfABusyDirectory(t *testing.T) {
	bed, a, b := pair(t)
	sh(t, a, "mkdir -p busy/project quiet")
	bed.Sync()
	project := open(t, a, "busy/project", os.O_RDONLY)
	defer hammer(t, 2, func(int) { _ = unix.Mkfifo(a.Path("busy/refused"), 0o644) })()
	sh(t, b, "mv busy/project quiet")
	eventually(t, "the path has changed", func() bool {
		path, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", project.Fd()))
		return strings.HasSuffix(path, "/quiet/project")
	})
}

func TestAWorkingDirectoryKeepsItsPathWhileItsOldOneIsAskedFor(t *testing.T) {
	bed, a, b := pair(t)
	sh(t, a, "mkdir here")
	bed.Sync()
	inside := open(t, a, "here", os.O_RDONLY) // The kernel names it as it does a working directory.
	var lost atomic.Bool
	stop := hammer(t, 1, func(int) {
		_, _ = os.Stat(a.Path("here"))
		if path, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", inside.Fd())); strings.HasSuffix(path, " (deleted)") {
			lost.Store(true)
		}
	})
	for i := 0; i < 5 && !lost.Load(); i++ {
		sh(t, b, []string{"mv here there", "mv there here"}[i%2])
		bed.Sync()
	}
	var fault error
	if stop(); lost.Load() {
		fault = errors.New("it had no path for a moment")
	}
	known.Races(t, "no path", fault)
}

func TestARenameIsRefusedOrLasts(t *testing.T) {
	bed, a, b := pair(t)
	chain := func(top string, levels int) string { return top + strings.Repeat("/d", levels-1) }
	mkdir := func(path string) { require.NoError(t, os.MkdirAll(a.Path(path), 0o755)) }
	mkdir(chain("tall", wire.MaxDepth))
	mkdir(chain("short", 55))
	mkdir(chain("ends in a file", 200))
	a.Write(chain("ends in a file", 200)+"/f", "x")
	bed.Sync()
	bed.Shutdown("dev2")
	bed.Restart("dev2")
	b.Wait()
	for _, d := range bed.Devices {
		rename := func(from, to string, flags uint) error {
			return unix.Renameat2(unix.AT_FDCWD, filepath.Join(d.Mount, "shared", from), unix.AT_FDCWD, filepath.Join(d.Mount, "shared", to), flags)
		}
		require.ErrorIs(t, rename("tall", "short/tall", 0), unix.ENAMETOOLONG)
		require.ErrorIs(t, rename("short/d", "tall", unix.RENAME_EXCHANGE), unix.ENAMETOOLONG)
		require.ErrorIs(t, rename("short", chain("tall", 202)+"/short", 0), unix.ENAMETOOLONG)
		require.ErrorIs(t, rename("ends in a file", chain("tall", 56)+"/e", 0), unix.ENAMETOOLONG)
	}

	// Each of these just fits, some only because of a change that the servers have yet to hear of.
	rename := func(from, to string) { require.NoError(t, os.Rename(a.Path(from), a.Path(to))) }
	rename("ends in a file", chain("short", 55)+"/e")
	require.ErrorIs(t, os.Rename(a.Path("short"), a.Path("tall/short")), unix.ENAMETOOLONG)
	rename(chain("short", 55)+"/"+chain("e", 200)+"/f", "f")
	rename("short", "tall/short")
	mkdir("top")
	require.NoError(t, os.RemoveAll(a.Path("tall/short")))
	require.NoError(t, os.Remove(a.Path(chain("tall", wire.MaxDepth))))
	rename("tall", "top/tall")
	requireUntroubled(t, bed)
	require.Equal(t, "f\ntop", sh(t, b, "ls"))
	require.DirExists(t, b.Path("top/"+chain("tall", wire.MaxDepth-1)))
}

func TestTheLongestPathSyncs(t *testing.T) {
	bed, a, b := pair(t)
	descend := `/usr/bin/python3 -c "
import os
for _ in range(255): os.makedirs('n' * 255, exist_ok=True); os.chdir('n' * 255)
%s"`
	sh(t, a, fmt.Sprintf(descend, "open('f', 'w').write('deep')"))
	bed.Sync()
	require.Equal(t, "deep", sh(t, b, fmt.Sprintf(descend, "print(open('f').read())")))
	require.Empty(t, a.Status().Problems)
	require.Empty(t, b.Status().Problems)
}

func TestASaveThatIsTypedOnOneLineShowsNoGap(t *testing.T) {
	need(t, "script")
	bed, a, b := pair(t)
	terminal := startSession(t, a, "script -qE never -c 'bash --norc --noediting -i' /dev/null", "echo answered")
	for i, save := range []string{"rm %s; sleep 0.06; echo new >%[1]s", "mv %s moved.txt; x=$(sleep 0.06); echo new >%[1]s", "sh -c 'rm %s'; sleep 0.06; echo new >%[1]s"} {
		name := fmt.Sprint(i, ".txt")
		a.Write(name, "old\n")
		bed.Sync()
		terminal.do(fmt.Sprintf(save, name))
		bed.Sync()
		require.Equal(t, []string{"old\n", "new\n"}, versions(b, name), save)
	}
}
