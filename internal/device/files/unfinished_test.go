package files_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/device/rules/finished"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/testbed/known"
)

// program is a new process that runs a command of its own.
func (m *member) program() *member {
	p := m.as(newEditor())
	fates.Store(p.process, finished.Status{Command: finished.Command{Name: fmt.Sprint("tool", p.process)}})
	return p
}

// closeDuplicate closes a descriptor, and leaves the file open through another.
func (f *openFile) closeDuplicate() *openFile {
	require.NoError(f.m.t, f.m.Flush(f.handle, files.Closer{Process: f.process}))
	return f
}

// closeAndExit is how an exception ends a save.
func (f *openFile) closeAndExit(code int) {
	f.close()
	fates.Store(f.process, finished.ExitedWith(code))
}

func (f *openFile) atEnd() *openFile {
	attr, err := f.m.GetAttr(f.node)
	require.NoError(f.m.t, err)
	return f.seek(attr.Size)
}

func (m *member) crash() {
	m.kill()
	m.start()
	m.connect()
}

func TestNoByteOfAnUnfinishedSaveIsInARevision(t *testing.T) {
	const half = "HALF"
	eachOfSeeds(t, 60, func(t *testing.T, s *servers, random *rand.Rand) {
		a, b := s.join("a"), s.join("b")
		name := func() string { return []string{"p", "q", "r", "s.tmp"}[random.IntN(4)] }
		cuts := []func(*openFile){
			(*openFile).die,
			func(f *openFile) { f.closeAndExit(1) },
			func(f *openFile) { f.closeAndExit(130) },
			func(f *openFile) { f.sync().write(half).sync().closeAndExit(1) },
			func(f *openFile) { f.sync().closeDuplicate().die() },
			func(f *openFile) { f.sync().closeDuplicate(); time.Sleep(time.Second); a.crash() },
			func(*openFile) { a.crash() },
			func(f *openFile) { f.sync(); a.cutPower(faultdisk.LoseSome); a.start(); a.connect() },
		}
		for step := range 40 {
			p, text := a.program(), fmt.Sprintf("<%d>", step)
			f, kind := (*openFile)(nil), random.IntN(14)
			if kind < 6 {
				f = p.open(name(), []int{overwrite, os.O_RDWR | os.O_CREATE, os.O_WRONLY | os.O_CREATE | os.O_APPEND}[kind%3]).atEnd()
			}
			switch kind {
			case 0, 1, 2:
				cuts[random.IntN(len(cuts))](f.write(text + half))
			case 3, 4, 5:
				f.write(text).closeAndExit(0)
			case 6:
				p.open(name(), os.O_RDWR|os.O_CREATE).closeAndExit(0)
			case 7:
				from, to := name(), name()
				source, _ := a.stat(from)
				target, _ := a.stat(to)
				if copied, _ := p.tryRead(from); copied != "" && source.Inode != target.Inode { // Saving a file over itself is a whole new save.
					p.open(to, overwrite).write(copied).sync().closeAndExit(0)
				}
			case 8, 9:
				_ = p.tryRename(name(), name(), []files.RenameMode{files.Replace, files.Exchange}[kind-8])
			case 10:
				_ = p.tryLink(name(), name())
			case 11:
				_ = p.tryRemoveAll(name())
			case 12:
				_ = a.Discard("shared/" + name())
			case 13:
				b.write(name(), text)
			}
			time.Sleep(time.Duration(10+random.IntN(600)) * time.Millisecond)
			require.NoError(t, a.Audit())
			require.NotContains(t, strings.Join(s.story(), " "), half, "step %d, of kind %d", step, kind)
		}
		for a.Status().Held > 0 {
			require.NoError(t, a.Discard("shared"))
		}
		requireSame(a, b)
		require.NotContains(t, strings.Join(s.story(), " "), half)
	})
}

func TestAHeldFileThatIsRenamedIntoPlaceReplacesNothing(t *testing.T) {
	for name, act := range map[string]func(t *testing.T, a *member) (want string){
		"discarded": func(t *testing.T, a *member) string {
			a.disconnect()
			require.NoError(t, a.Discard("shared/doc"))
			require.Equal(t, "good", a.read("doc"))
			a.connect()
			return "good"
		},
		"accepted": func(t *testing.T, a *member) string {
			require.NoError(t, a.Accept("shared/doc"))
			return "header half"
		},
		"saved again": func(_ *testing.T, a *member) string { a.write("doc", "new"); return "new" },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				a.write("doc", "good")
				a.write("doc.tmp", "header")
				a.open("doc.tmp", os.O_WRONLY|os.O_APPEND).atEnd().write(" half").die()
				a.rename("doc.tmp", "doc")
				time.Sleep(time.Minute)
				a.crash()
				a.wait()
				require.Equal(t, []string{"doc=good"}, s.story())
				want := act(t, a)
				require.Equal(t, tree{"doc": want}, requireSame(a, b))
				require.NotContains(t, s.story(), "doc=header")
				require.NoError(t, a.Audit())
			})
		})
	}
}

func TestAHeldFileThatGetsAFreeNameShowsNothingThere(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc.tmp", "header")
		a.open("doc.tmp", os.O_WRONLY|os.O_APPEND).atEnd().write(" half").die()
		a.rename("doc.tmp", "doc")
		require.NoError(t, a.tryLink("doc", "link"))
		a.wait()
		require.NoError(t, a.Discard("shared"))
		require.Empty(t, requireSame(a, s.join("b")))
		require.Empty(t, s.story())
	})
}

func TestAHeldTemporaryFileThatWasSentShowsNothingUnderItsFinalName(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("doc.tmp", "header")
		time.Sleep(time.Minute)
		a.open("doc.tmp", os.O_WRONLY|os.O_APPEND).atEnd().write(" half").die()
		a.rename("doc.tmp", "doc")
		settle(a, b)
		require.Equal(t, tree{"doc.tmp": "header"}, b.tree())
		require.NoError(t, a.Audit())
		require.NoError(t, a.Accept("shared/doc"))
		shown := requireSame(a, b)
		var fault error
		if shown["doc.tmp"] == "header" {
			fault = errors.New("the old name came back")
			delete(shown, "doc.tmp")
		}
		known.Fails(t, "came back", fault)
		require.Equal(t, tree{"doc": "header half"}, shown)
	})
}

func TestAScratchFileThatIsMadeFromAHeldOneMayBeDeletedWhileItIsOpen(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.program().open("doc", overwrite).write("half").closeAndExit(1)
		a.wait()
		sort := a.program()
		input, scratch := sort.open("doc", os.O_RDONLY), sort.open("scratch", overwrite).write("half")
		sort.remove("scratch")
		scratch.close()
		input.close()
		a.wait()
		require.Equal(t, 1, a.Status().Held)
	})
}

func TestAStashedHeldFileComesBackHeldAfterARestart(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.program().open("doc", overwrite).write("half").closeAndExit(1)
		a.wait()
		stash := a.tool("git").read("doc")
		a.remove("doc")
		a.startAgain()
		a.tool("git").open("doc", overwrite).write(stash).closeAndExit(0)
		a.wait()
		require.Empty(t, s.story())
		require.NoError(t, a.Accept("shared/doc"))
		a.startAgain()
		a.tool("git").open("other", overwrite).write(stash).closeAndExit(0)
		a.wait()
		require.Equal(t, []string{"doc=half", "other=half"}, s.story())
	})
}

func TestAnEmptyStumpThatWasStashedHoldsOnlyItsOwnName(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "good")
		a.write("other", "good")
		a.wait()
		a.program().open("doc", overwrite).closeAndExit(1)
		a.wait()
		a.tool("git").read("doc")
		a.remove("doc")
		a.write("doc", "good")
		a.startAgain()
		for _, name := range []string{"doc", "other"} {
			a.tool("git").open(name, overwrite).closeAndExit(0)
		}
		a.wait()
		require.Contains(t, s.story(), "other=")
		require.NotContains(t, s.story(), "doc=")
	})
}

func TestAHeldFilesBytesMadeAfreshAreNoCopy(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.program().open("doc", overwrite).write("whole").closeAndExit(1)
		a.wait()
		require.Equal(t, 1, a.Status().Held)
		a.replace("doc", "whole")
		require.Equal(t, tree{"doc": "whole"}, requireSame(a, b))
	})
}

func TestADatabaseThatSyncHasJustReplacedCannotBeOpened(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.write("db", databaseHeader+"old")
		settle(b, a)
		require.NoError(t, a.in("db", func(directory files.Node, base string) error {
			attr, err := a.Lookup(directory, base)
			require.NoError(t, err)
			b.write("db", databaseHeader+"new")
			time.Sleep(100 * time.Millisecond)
			_, err = a.OpenFile(a.pid(), attr.Node, os.O_RDWR)
			require.ErrorContains(t, err, "stale")
			return nil
		}))
	})
}

func TestADatabaseThatHasYetToBeFetchedStaysWhileItIsOpen(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		old := databaseHeader + noise(1, 512-len(databaseHeader))
		b.write("db", old)
		time.Sleep(time.Minute)
		settle(b, a)
		_, err := a.Evict("shared/db", nil)
		require.NoError(t, err)
		database := a.open("db", os.O_RDWR)
		b.write("db", old+old)
		time.Sleep(time.Minute)
		require.NoError(t, a.in("db", func(directory files.Node, name string) error {
			attr, _, err := a.LookupFor(database.process, directory, name, false)
			require.Equal(t, database.node, attr.Node)
			return a.forgetting(attr, err)
		}))
		database.close()
		settle(b, a)
		require.Equal(t, old+old, a.read("db"))
	})
}
