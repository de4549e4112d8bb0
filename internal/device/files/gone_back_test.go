package files_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

func TestANameThatGoesBackToASaveWhichBecameAConflictCopy(t *testing.T) {
	theirs := noise(1, wire.MaxSmallBytes+1)
	for name, c := range map[string]struct {
		play   func(editor, other *member)
		copies []string
	}{
		"is deleted":                 {func(_, other *member) { other.remove("doc") }, []string{"mine"}},
		"is deleted by its editor":   {func(editor, _ *member) { editor.remove("doc") }, []string{"mine"}},
		"is replaced unread":         {func(_, other *member) { other.write("doc", "other") }, []string{"mine", "other"}},
		"is saved again":             {func(editor, _ *member) { editor.write("doc", "more"); editor.write("doc", "most") }, []string{"most"}},
		"is saved again by a rename": {func(editor, _ *member) { editor.replace("doc", "more") }, []string{"more"}},
		"is appended to":             {func(_, other *member) { other.open("doc", os.O_WRONLY).seek(4).write("!").close() }, []string{"mine!"}},
		"is edited and deleted": {func(editor, other *member) {
			editor.replace("doc", "more")
			other.remove("doc")
		}, []string{"more"}},
		"is edited and replaced unread": {func(editor, other *member) {
			editor.write("doc", "more")
			other.write("doc", "other")
		}, []string{"more", "other"}},
		"is edited, and deleted once its copy is renamed": {func(editor, other *member) {
			editor.write("doc", "more")
			other.rename(path.Base(other.Conflicts()[0].Path), "kept")
			time.Sleep(time.Second)
			other.remove("doc")
		}, []string{"more"}},
		"is edited, touched and edited": {func(editor, _ *member) {
			editor.write("doc", "more")
			require.NoError(editor.t, editor.setAttr("doc", files.Change{Mode: new(fs.FileMode(0o600))}))
			time.Sleep(time.Second)
			editor.write("doc", "most")
		}, []string{"most"}},
		"is edited once its copy is renamed": {func(editor, other *member) {
			other.rename(path.Base(other.Conflicts()[0].Path), "kept")
			editor.write("doc", "more")
			editor.write("doc", "most")
		}, []string{"mine", "most"}},
		"is edited before and after its copy is renamed": {func(editor, other *member) {
			editor.write("doc", "more")
			other.rename(path.Base(other.Conflicts()[0].Path), "kept")
			time.Sleep(time.Second)
			editor.write("doc", "most")
		}, []string{"more", "most"}},
		"is read and patched": {func(_, other *member) {
			other.read("doc")
			other.open("doc", os.O_WRONLY).write("f").close()
		}, []string{"fine"}},
		"is moved away for a save": {func(editor, _ *member) {
			editor.read("doc")
			editor.rename("doc", "doc~")
			editor.write("doc", "more")
			editor.remove("doc~")
		}, []string{"more"}},
	} {
		for n := range 4 {
			isNew, restarts := n&1 == 1, n&2 == 2
			t.Run(fmt.Sprint(name, ", new ", isNew, ", restart ", restarts), func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b, editor := s.join("a"), s.join("b"), newEditor()
					if !isNew {
						b.write("doc", "base")
					}
					settle(b, a)
					a.disconnect()
					a.as(editor).write("doc", "mine")
					s.terse = true
					b.write("doc", theirs)
					b.wait()
					release := s.withhold(theirs)
					a.connect()
					time.Sleep(time.Minute)
					if a.disconnect(); restarts {
						a.kill()
						a.start()
					}
					require.Equal(t, []string{"mine", "mine"}, contents(a.as(newEditor()).tree()))

					c.play(a.as(editor), a.as(newEditor()))
					time.Sleep(time.Minute)
					release()
					a.connect()
					got := requireSame(a, b)
					require.True(t, got["doc"] == theirs)
					delete(got, "doc")
					require.Equal(t, c.copies, contents(got))
					require.NoError(t, a.Audit())
				})
			})
		}
	}
}

func TestAnOpenFileIsSavedUnderItsNameWhileThatCouldGoBackToIt(t *testing.T) {
	theirs := noise(1, wire.BlockSize)
	for _, steps := range []string{
		"open lose leave write close", "open lose write leave close", "open lose write close leave", "open lose write close", "open lose arrive write close",
		"lose leave open return write close leave", "lose leave open return leave write close", "lose leave open return arrive write close",
	} {
		for _, hasSaved := range []bool{false, true} {
			t.Run(fmt.Sprint(steps, ", has saved ", hasSaved), func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := s.join("a"), s.join("b")
					b.write("doc", "base")
					settle(b, a)
					editor, want := a.as(newEditor()), "Xase"
					if a.disconnect(); hasSaved {
						editor.write("doc", "mine")
						want = "Xine"
					}
					b.write("doc", theirs)
					b.wait()
					release := s.withhold(theirs)
					var open *openFile
					for step := range strings.FieldsSeq(steps) {
						map[string]func(){
							"lose": a.connect, "return": a.connect, "leave": a.disconnect, "arrive": release,
							"open":  func() { editor.read("doc"); open = editor.open("doc", os.O_RDWR) },
							"write": func() { open.write("X") },
							"close": func() { open.close() },
						}[step]()
						time.Sleep(time.Minute)
					}
					if !a.online.Load() {
						require.Equal(t, want, a.read("doc"))
					}
					require.NoError(t, a.Audit())
					release()
					a.connect()
					got := requireSame(a, b)
					require.True(t, got["doc"] == theirs)
					delete(got, "doc")
					require.Equal(t, []string{want}, contents(got))
					require.NoError(t, a.Audit())
				})
			})
		}
	}
}

func TestANameBesideItsCopyContinuesThatThoughNothingCanBeDownloaded(t *testing.T) {
	for _, isNew := range []bool{false, true} {
		inBubble(t, func(t *testing.T, s *servers) {
			s.terse = true
			a, b := s.join("a"), s.join("b")
			if !isNew {
				b.write("doc", "base")
			}
			settle(b, a)
			editor := a.as(newEditor())
			a.disconnect()
			a.beforeFetch = func(wire.Hash) { time.Sleep(time.Minute) }
			editor.write("doc", "mine")
			b.write("doc", "theirs")
			b.wait()
			for _, text := range []string{"mine", "more", "most"} {
				editor.write("doc", text)
				a.connect()
				time.Sleep(time.Second)
				a.disconnect()
				require.Equal(t, []string{text, text}, contents(a.tree()))
			}
			a.connect()
			time.Sleep(5 * time.Minute)
			require.Equal(t, []string{"most", "theirs"}, contents(requireSame(a, b)))
		})
	}
}

func TestANameIsKeptApartFromACopyThatHasYetToShowItsLastSave(t *testing.T) {
	for steps, want := range map[string]string{"rm doc": "more", "r doc;u doc": unread} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b, editor, release := goBack(s)
			editor.write("doc", "more")
			s.mu.Lock()
			a.connect()
			a.SetConnected(false) // The answer and the news come as the connection is given up.
			s.mu.Unlock()
			time.Sleep(time.Second)
			a.disconnect()
			require.Equal(t, []string{"mine", "more"}, contents(a.tree()))
			editor.play(steps + ";s")
			release()
			a.connect()
			require.ElementsMatch(t, []string{want, "theirs"}, contents(requireSame(a, b)), steps)
		})
	}
}

func TestACopyThatShowsTheQueuedSavesOfItsNameCanBeEdited(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, editor, release := goBack(s)
		a.write("render", noise(1, 6*megabyte))
		editor.write("doc", "more")
		release()
		a.connectWithoutUploads()
		time.Sleep(time.Minute)
		copied := path.Base(a.Conflicts()[0].Path)
		require.Equal(t, "more", a.read(copied))
		a.write(copied, "most")
		a.resumeUploads()
		require.ElementsMatch(t, []string{"most", "theirs", briefly(a.read("render"))}, brieflyAll(requireSame(a, b)))
	})
}

// goBack leaves a offline, with its editor's "mine" under both the name and its conflict copy's.
func goBack(s *servers) (a, b, editor *member, release func()) {
	s.terse = true
	a, b = s.join("a"), s.join("b")
	b.write("doc", "base")
	settle(b, a)
	editor = a.as(newEditor())
	a.disconnect()
	editor.write("doc", "mine")
	b.write("doc", "theirs")
	b.wait()
	release = s.withhold("theirs")
	a.connect()
	time.Sleep(time.Second)
	a.disconnect()
	return a, b, editor, release
}

func TestASaveOfAnOpenFileShowsOfflineThoughBothDevicesCreatedIt(t *testing.T) {
	for _, savesOnline := range []bool{false, true} {
		for _, rest := range []string{"", noise(1, 9*megabyte)} {
			inBubble(t, func(t *testing.T, s *servers) {
				s.terse = true
				a, b := s.join("a"), s.join("b")
				a.disconnect()
				a.write("doc", "mine"+rest)
				b.write("doc", "theirs")
				b.wait()
				release := s.withhold("theirs")
				open := a.open("doc", os.O_RDWR)
				a.connect()
				if time.Sleep(time.Second); !savesOnline {
					a.disconnect()
				}
				open.write("f").close()
				if time.Sleep(time.Second); savesOnline {
					a.disconnect()
				}
				require.True(t, slices.Equal(contents(a.tree()), []string{"fine" + rest, "fine" + rest}))
				require.NoError(t, a.Audit())
				release()
				a.connect()
				got := requireSame(a, b)
				require.True(t, len(got) == 2 && got["doc"] == "theirs" && slices.Contains(contents(got), "fine"+rest))
				require.Zero(t, a.Status().Repaired)
			})
		}
	}
}

func TestAnEditorFollowsItsOwnSaveThatTheDiskLostAfterItWasSent(t *testing.T) {
	var fault error
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		editor := newEditor()
		a.as(editor).write("doc", "first")
		time.Sleep(time.Minute)
		a.as(editor).write("doc", "second")
		time.Sleep(10 * time.Millisecond)
		require.Contains(t, s.story(), "doc=second")
		a.cutPower(faultdisk.LoseEverything) // Only the disk's: the editor goes on.
		a.start()
		a.as(editor).write("doc", "third")
		a.connect()
		if a.wait(); len(a.Conflicts()) > 0 {
			fault = errors.New("a needless conflict copy")
		}
	})
	require.NoError(t, fault)
}
