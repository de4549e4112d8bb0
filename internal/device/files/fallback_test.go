package files_test

import (
	"io/fs"
	"maps"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
)

const lastWhole = "data (last whole revision)"

func peekedAtAndOffline(s *servers) (a, b *member) {
	a, b = midDownload(s)
	a.open("data", os.O_RDONLY).glance().close()
	require.NotContains(s.t, a.names(""), lastWhole)
	a.disconnect()
	return a, b
}

func TestTheLastWholeRevisionCannotBeChangedAndNeverSyncs(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := peekedAtAndOffline(s)
		require.Contains(t, a.problemPaths(), "data")
		_, err := a.tryOpen(lastWhole, os.O_WRONLY)
		require.ErrorIs(t, err, syscall.EROFS)
		require.ErrorIs(t, a.setAttr(lastWhole, files.Change{Size: new(int64)}), syscall.EROFS)
		require.ErrorIs(t, a.setAttr(lastWhole, files.Change{Mode: new(fs.FileMode(0o644))}), syscall.EROFS)
		require.ErrorIs(t, a.tryRename(lastWhole, "kept", 0), syscall.EXDEV)
		require.ErrorIs(t, a.tryLink(lastWhole, "kept"), syscall.EXDEV)

		reader := a.open(lastWhole, os.O_RDONLY)
		time.Sleep(time.Hour)
		a.connect()
		require.Len(t, requireSame(a, b), 3)
		time.Sleep(time.Hour)
		text, err := reader.readAll()
		require.True(t, text == oldData, err)
		reader.close()
		require.Empty(t, a.Status().Problems)
		require.NoError(t, a.Audit())
	})
}

func TestTheLastWholeRevisionFollowsItsFile(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, _ := peekedAtAndOffline(s)
		a.rename("data", "cut.mov")
		require.ElementsMatch(t, []string{"DONE", "cut.mov", "cut (last whole revision).mov"}, a.names(""))
		require.True(t, a.read("cut (last whole revision).mov") == oldData)
		a.remove("cut (last whole revision).mov")
		a.remove("cut.mov")
		require.Equal(t, []string{"DONE"}, a.names(""))
	})
}

func TestTheLastWholeRevisionGoesWithItsFileIfNobodySawIt(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, _ := peekedAtAndOffline(s)
		a.remove("data")
		require.Equal(t, []string{"DONE"}, a.names(""))
	})
}

func TestTheLastWholeRevisionKeepsItsNameOnceSeen(t *testing.T) {
	for steps, want := range map[[2]string]tree{
		{"data", "bad"}:     {"bad": newData, lastWhole: oldData, "DONE": "ok"},
		{"data", lastWhole}: {lastWhole: newData, "DONE": "ok"},
	} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := peekedAtAndOffline(s)
			require.Contains(t, a.names(""), lastWhole)
			a.rename(steps[0], steps[1])
			require.ElementsMatch(t, slices.Collect(maps.Keys(want)), a.names(""))
			time.Sleep(time.Hour)
			require.NoError(t, a.Audit())
			a.connect()
			got := requireSame(a, b)
			delete(got, "added")
			require.True(t, maps.Equal(want, got), steps)
		})
	}
}

func TestWorkOnTheLastWholeRevisionDoesNotReplaceTheNewest(t *testing.T) {
	for name, save := range map[string]func(a, editor *member){
		"in place":   func(_, editor *member) { editor.write("data", "mine") },
		"by rename":  func(_, editor *member) { editor.replace("data", "mine") },
		"connected":  func(a, editor *member) { a.connect(); time.Sleep(2 * time.Hour); editor.write("data", "mine") },
		"by another": func(_, editor *member) { editor.write("x", "mine"); editor.as(newEditor()).rename("x", "data") },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := peekedAtAndOffline(s)
				editor := a.as(newEditor())
				editor.read(lastWhole)
				save(a, editor)
				time.Sleep(time.Hour)
				if !a.online.Load() {
					a.connect()
				}
				got := requireSame(a, b)
				require.True(t, got["data"] == newData)
				require.True(t, slices.Contains(contents(got), "mine"))
			})
		})
	}
}

// As mv does after EXDEV, and install always: the target is deleted before the source is opened.
func TestTheLastWholeRevisionOutlivesItsFileOnceSeen(t *testing.T) {
	for name, c := range map[string]struct {
		then       func(a *member)
		name, text string
	}{
		"left":  {func(*member) {}, lastWhole, oldData},
		"crash": {func(a *member) { a.kill(); a.start() }, lastWhole, oldData},
		"moved": {func(a *member) { a.rename(lastWhole, "data") }, "data", oldData},
		"copied": {func(a *member) {
			a.write("data", a.read(lastWhole))
			a.remove(lastWhole)
		}, "data", oldData},
		"edited": {func(a *member) { a.open(lastWhole, os.O_WRONLY).write("mine").close() }, lastWhole, "mine" + oldData[4:]},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := peekedAtAndOffline(s)
				before, err := a.stat(lastWhole)
				require.NoError(t, err)
				a.remove("data")
				after, err := a.stat(lastWhole)
				require.NoError(t, err)
				require.Equal(t, before.Inode, after.Inode)
				require.Equal(t, before.Mode, after.Mode)

				c.then(a)
				time.Sleep(time.Hour)
				require.ElementsMatch(t, []string{"DONE", c.name}, a.names(""))
				require.True(t, a.read(c.name) == c.text)
				require.NoError(t, a.Audit())
				a.connect()
				got := requireSame(a, b)
				require.Len(t, got, 4)
				require.True(t, got["data"] == newData, "nobody here could read it")
				require.True(t, slices.Contains(contents(got), c.text))
				a.requireNothingSetAside()
			})
		})
	}
}

func TestTheLastWholeRevisionMakesWay(t *testing.T) {
	for _, deletes := range []bool{false, true} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := peekedAtAndOffline(s)
			if a.write("new", "mine"); deletes {
				a.remove(lastWhole)
				require.NotContains(t, a.names(""), lastWhole)
			}
			a.rename("new", lastWhole)
			require.ElementsMatch(t, []string{"DONE", "data", lastWhole}, a.names(""))
			time.Sleep(time.Hour)
			a.connect()
			require.Equal(t, "mine", requireSame(a, b)[lastWhole])
		})
	}
}

func TestNoProgramOverwritesARevisionThatNobodyHereCouldRead(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := peekedAtAndOffline(s)
		a.as(newEditor()).read(lastWhole)
		paster := a.as(newEditor())
		for _, text := range []string{"first", "mine"} {
			paster.write("data", text)
			time.Sleep(time.Hour)
		}
		a.connect()
		require.True(t, requireSame(a, b)["data"] == newData)
		paster.write("data", "last")
		got := requireSame(a, b)
		require.True(t, got["data"] == newData && slices.Contains(contents(got), "last"))
		require.Len(t, b.Conflicts(), 1)
	})
}

func TestAReadingThatFailsLeavesAProgramStale(t *testing.T) {
	for _, triesAgain := range []bool{false, true} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := peekedAtAndOffline(s)
			editor := a.as(newEditor())
			editor.read(lastWhole)
			file := editor.open("data", os.O_RDONLY)
			_, err := editor.Read(t.Context(), file.handle, make([]byte, 1<<20), 0)
			require.NoError(t, err)
			_, err = file.readAll()
			require.ErrorIs(t, err, syscall.EIO)
			time.Sleep(time.Hour)
			a.connect()
			if settle(a, b); triesAgain {
				_, err = file.readAll()
				require.NoError(t, err)
			}
			file.close()
			editor.write("data", "mine")
			require.Equal(t, triesAgain, requireSame(a, b)["data"] == "mine")
		})
	}
}
