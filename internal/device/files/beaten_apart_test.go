package files_test

import (
	"errors"
	"io/fs"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
)

func TestASaveThatIsShownAsACopyBecomesOneThoughTheWinnerComesToEqualIt(t *testing.T) {
	for _, isNew := range []bool{false, true} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			if !isNew {
				b.write("doc", "first")
				settle(b, a)
			}
			a.disconnect()
			a.connectWithoutUploads()
			a.write("render", noise(1, 6*megabyte))
			a.write("doc", "fixed")
			time.Sleep(time.Second)
			b.write("doc", "half fixed")
			b.wait()
			time.Sleep(6 * time.Second)
			b.write("doc", "fixed")
			b.wait()
			a.write(path.Base(a.Conflicts()[0].Path), "a draft")
			a.resumeUploads()
			shown := requireSame(a, b)
			delete(shown, "render")
			require.Equal(t, tree{"doc": "fixed", "doc (conflict from a": "a draft"}, withoutDates(shown))
		})
	}
}

func TestASaveThatIsShownAsACopyStaysApartThoughTheWinnerIsDeleted(t *testing.T) {
	const copied = "doc (conflict from a"
	for steps, want := range map[string]tree{
		"":            {copied: "mine"},
		"u doc":       {"doc": unread, copied: "mine"},
		"mv doc kept": {"kept": "theirs", copied: "mine"},
	} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			b.write("doc", "first")
			settle(b, a)
			a.disconnect()
			a.connectWithoutUploads()
			a.write("render", noise(1, 6*megabyte))
			a.write("doc", "mine")
			time.Sleep(time.Second)
			b.write("doc", "theirs")
			time.Sleep(6 * time.Second)
			require.Equal(t, "theirs", a.read("doc"))
			a.play(steps + ";s")
			b.play("rm doc;s")
			a.resumeUploads()
			shown := requireSame(a, b)
			delete(shown, "render")
			require.Equal(t, want, withoutDates(shown), steps)
		})
	}
}

func TestANewFileThatHasMovedOnDoesNotMergeWithAnEqualOneAtItsFirstName(t *testing.T) {
	for _, c := range []struct {
		both, move, name string
		want             tree
	}{
		{"u n", "mv n m", "n", tree{"m": unread, "n": "edit"}},
		{"md n;u n/x", "mv n m", "n/x", tree{"m": "/", "m/x": unread, "n": "/", "n/x": "edit"}},
	} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			a.disconnect()
			a.connectWithoutUploads()
			a.write("render", noise(1, 6*megabyte))
			a.play(c.both + ";s;" + c.move + ";s")
			b.play(c.both + ";s")
			require.Equal(t, unread, a.read(c.name))
			a.write(c.name, "edit")
			a.resumeUploads()
			shown := requireSame(a, b)
			delete(shown, "render")
			require.Equal(t, c.want, shown)
			require.Empty(t, a.Conflicts())
		})
	}
}

func TestASaveWhoseFileHasLeftItsNameLeavesAnEqualFileThereAlone(t *testing.T) {
	for _, c := range []struct {
		mine, theirs, then string
		want               tree
		touches            bool
	}{
		{"u doc;s;mv doc m", "rm doc;s;u doc", "w doc", tree{"m": unread, "doc": "step 0 of a"}, false},
		{"u doc;s;mv doc m", "rm doc;s;u doc", "w doc", tree{"m": unread, "doc": "step 0 of a"}, true},
		{"u n;s;w n;s;rm n", "u n", "", tree{"doc": "first", "n": unread}, false},
		{"u n;s;w n;s;mv n doc", "u n", "", tree{"doc": "step 2 of a", "n": unread}, false},
	} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			b.write("doc", "first")
			settle(b, a)
			a.disconnect()
			a.connectWithoutUploads()
			a.write("render", noise(1, 6*megabyte))
			if c.touches {
				require.NoError(t, a.setAttr("doc", files.Change{Mode: new(fs.FileMode(0o700))}))
				a.play("s")
			}
			a.play(c.mine + ";s")
			b.play(c.theirs + ";s")
			a.play(c.then + ";s")
			a.resumeUploads()
			shown := requireSame(a, b)
			delete(shown, "render")
			require.Equal(t, c.want, shown, c.mine)
			require.Empty(t, a.Conflicts())
		})
	}
}

// editBesideEqual has a save in a directory and move that, while b makes it anew with an equal file, which a then edits.
func editBesideEqual(t *testing.T, before, name string) (fault error) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.play(before)
		settle(b, a)
		a.disconnect()
		a.connectWithoutUploads()
		a.write("render", noise(1, 6*megabyte))
		a.play("md d/s;u " + name + ";s;mv d e;s")
		b.play("rm d;s;md d;md d/s;u " + name + ";s")
		a.play("w " + name + ";s")
		a.resumeUploads()
		if !slices.Contains(contents(requireSame(a, b)), unread) {
			fault = errors.New("one file took the other's edit")
		}
	})
	return fault
}

func TestANewFileInAMovedDirectoryLeavesAColleaguesNewOneAlone(t *testing.T) {
	require.NoError(t, editBesideEqual(t, "md d", "d/n"))
	require.NoError(t, editBesideEqual(t, "md d", "d/s/n"))
	require.NoError(t, editBesideEqual(t, "md d;md d/s", "d/s/n"))
}

func TestAnEditInAMovedDirectoryLeavesAColleaguesNewOneAlone(t *testing.T) {
	require.NoError(t, editBesideEqual(t, "md d;md d/s;w d/s/n", "d/s/n"))
}
