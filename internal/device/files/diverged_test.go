package files_test

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/folder"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

// backUp returns what restores the servers. Nobody may be connected then.
func (s *servers) backUp() (restore func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	meta, blocks, log := s.meta.Clone(), maps.Clone(s.blocks), slices.Clone(s.log)
	return func() {
		synctest.Wait() // A sleep does not order this after the members' last calls.
		s.meta, s.blocks, s.log = meta, blocks, log
	}
}

func (s *servers) ageHistory() {
	s.meta.Expire()
	s.meta.Clock = func() time.Time { return time.Now().Add(2 * folder.Retention) }
	s.meta.Expire()
}

func (m *member) keptAside() tree {
	items, err := m.Quarantine().List()
	require.NoError(m.t, err)
	kept := tree{}
	for _, item := range items {
		name := strings.TrimPrefix(item.Path, "shared/")
		require.NotContains(m.t, kept, name)
		kept[name] = m.readPlain(strings.TrimPrefix(item.File, m.fs.Path("")+"/"))
	}
	return kept
}

var (
	largeBefore = noise(1, 2*wire.BlockSize)
	lostWork    = tree{"edited": "tuesday", "both": "tuesday", "d/new": "tuesday", "large": "tuesday" + largeBefore[7:]}
)

// restoredWithout leaves b offline with the only copy of lostWork, whose author is gone, and a with more saves since the restore.
func restoredWithout(s *servers, saves int, steps ...func(step string, b *member)) (a, b *member) {
	a, b = s.join("a"), s.join("b")
	for _, name := range []string{"edited", "both", "theirs", "deleted", "untouched"} {
		a.write(name, "monday")
	}
	a.write("large", largeBefore)
	settle(a, b)
	a.disconnect()
	restore := s.backUp()
	note := func(step string) {
		for _, at := range steps {
			at(step, b)
		}
	}
	note("monday")
	gone := s.join("gone")
	gone.write("edited", "tuesday")
	gone.write("both", "tuesday")
	gone.mkdir("d")
	gone.write("d/new", "tuesday")
	gone.open("large", os.O_WRONLY).write("tuesday").close()
	settle(gone, b)
	gone.disconnect()
	note("tuesday")
	time.Sleep(time.Minute)
	b.disconnect()
	restore()
	a.connect()
	changes := []func(){
		func() { a.write("both", "wednesday") }, func() { a.write("theirs", "wednesday") }, func() { a.remove("deleted") },
	}
	for i := range saves {
		if i < len(changes) {
			changes[i]()
		} else {
			a.write(fmt.Sprint("later", i), "wednesday")
		}
		a.wait()
	}
	return a, b
}

func TestWorkThatARestoreLostGoesToQuarantine(t *testing.T) {
	for name, meanwhile := range map[string]func(b *member){
		"offline":    func(*member) {},
		"stopped":    func(b *member) { b.stop(); b.start() },
		"lost index": func(b *member) { b.loseIndex(); b.start() },
		"evicting": func(b *member) {
			_, err := b.Evict("shared", nil)
			require.ErrorContains(b.t, err, "until the servers confirm")
		},
		"over budget": func(b *member) { b.stop(); b.budget = 1; b.start(); time.Sleep(time.Hour) },
	} {
		for _, saves := range []int{0, 3, 5, 12} {
			t.Run(fmt.Sprint(name, "/", saves), func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := restoredWithout(s, saves)
					meanwhile(b)
					b.connect()
					settle(b, a)
					require.Equal(t, brief(a.tree()), brief(b.tree()))
					require.Equal(t, brief(lostWork), brief(b.keptAside()))
					require.Subset(t, b.problemPaths(), slices.Collect(maps.Keys(lostWork)))
					require.Empty(t, a.Status().Problems)
				})
			})
		}
	}
}

func TestLostWorkIsKeptThoughTheIndexIsRolledBackToo(t *testing.T) {
	for _, when := range []string{"monday", "tuesday"} {
		for _, saves := range []int{0, 3, 12} {
			inBubble(t, func(t *testing.T, s *servers) {
				var rollBack func()
				a, b := restoredWithout(s, saves, func(step string, b *member) {
					if step == when {
						rollBack = b.backUpIndex()
						b.write("untouched", "monday")
						b.wait()
					}
				})
				rollBack()
				b.comeBack()
				requireSame(a, b)
				require.Subset(t, brief(b.keptAside()), brief(lostWork), "%s, %d", when, saves)
			})
		}
	}
}

func TestLostWorkIsFoundThoughThePositionHasExpired(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := restoredWithout(s, 12)
		for i := 3; i < 12; i++ {
			a.remove(fmt.Sprint("later", i))
		}
		a.wait()
		s.ageHistory()
		b.connect()
		requireSame(b, a)
		require.Subset(t, brief(b.keptAside()), brief(lostWork))
	})
}

func TestChangesMadeOnLostWorkKeepIt(t *testing.T) {
	for _, saves := range []int{0, 12} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := restoredWithout(s, saves)
			b.rename("edited", "moved")
			b.rename("d/new", "d/renamed")
			b.open("large", os.O_WRONLY).write("T").close()
			b.open("both", os.O_WRONLY|os.O_APPEND).write(" night").close()
			b.write("fresh", "thursday")
			time.Sleep(time.Minute)
			b.connect()
			found := slices.Concat(slices.Collect(maps.Values(brief(requireSame(b, a)))), slices.Collect(maps.Values(brief(b.keptAside()))))
			require.Subset(t, found, []string{"tuesday night", "thursday", brief(tree{"": "T" + lostWork["large"][1:]})[""]})
			require.Len(t, slices.DeleteFunc(found, func(text string) bool { return text != "tuesday" }), 2)
		})
	}
}

func TestLostWorkOutlastsACrashInTheSnapshot(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := restoredWithout(s, 12)
		b.online.Store(true)
		require.Error(t, b.LearnSnapshot(folderID, func(page []byte) (*wire.SnapshotReply, error) {
			if page != nil {
				return nil, errors.New("cut off")
			}
			reply, err := folder.Snapshot(s.meta.View(), &wire.SnapshotRequest{Folder: folderID})
			reply.Revisions, reply.NextPage = reply.Revisions[:len(reply.Revisions)/2], []byte("more")
			return reply, err
		}))
		b.online.Store(false)
		time.Sleep(time.Minute)
		b.cutPower(faultdisk.LoseEverything)
		b.comeBack()
		requireSame(a, b)
		require.Equal(t, brief(lostWork), brief(b.keptAside()))
	})
}

func TestCatchingUpFromASnapshotKeepsNothingAndAsksOnce(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		for round := range 3 {
			for i := range 100 {
				if name := fmt.Sprint(i); round == 2 && i%3 == 0 {
					a.remove(name)
				} else if round == 0 || i%10 != 1 {
					a.write(name, fmt.Sprint(round))
				}
			}
			if a.wait(); round == 0 {
				b.wait()
				b.disconnect()
			}
		}
		s.ageHistory()
		b.connect()
		require.Len(t, requireSame(a, b), 66)
		require.Empty(t, b.Status().Problems)
		require.EqualValues(t, 1, b.questions.Load())
	})
}

func TestADeviceThatLostNothingInARestoreKeepsNothing(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("doc", "monday")
		settle(a, b)
		a.disconnect()
		restore := s.backUp()
		gone := s.join("gone")
		gone.rename("doc", "moved")
		settle(gone, b)
		gone.disconnect()
		b.disconnect()
		restore()
		a.connect()
		a.mkdir("x")
		a.mkdir("y")
		a.wait()
		b.connect()
		require.Equal(t, tree{"doc": "monday", "x": "/", "y": "/"}, requireSame(a, b))
		require.Zero(t, b.Status().Quarantined)
		require.Len(t, b.Status().Problems, 1)
		require.Contains(t, b.Status().Problems[0].Message, `it had been moved to "moved"`)
	})
}

func TestALostDirectoryThatWasRenamedOfflineHoldsNothingUp(t *testing.T) {
	for _, ignored := range []bool{false, true} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := restoredWithout(s, 12)
			if ignored {
				b.write("d/.DS_Store", "ignored")
			}
			b.rename("d", "e")
			time.Sleep(time.Minute)
			b.connect()
			settle(b, a)
			require.Zero(t, b.Status().Incoming)
			require.Equal(t, "tuesday", b.keptAside()["e/new"])
			require.NotContains(t, a.tree(), "e/.DS_Store")
			if ignored {
				b.write("e/later", "thursday")
				settle(b, a)
				require.Equal(t, "thursday", a.read("e/later"))
			}
		})
	}
}

func TestANewFileThatIsRefusedBeforeItsDirectoryIsKnownToBeLostIsSent(t *testing.T) {
	for _, saves := range []int{0, 12} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := restoredWithout(s, saves)
			b.mkdir("d/made")
			want := tree{"d/mine": "1", "d/made/too": "2"}
			for name, text := range want {
				b.write(name, text)
			}
			time.Sleep(time.Minute)
			b.emptyPages = 1
			b.connect()
			time.Sleep(time.Minute)
			require.Subset(t, brief(requireSame(b, a)), want, saves)
			require.Zero(t, b.Status().Held)
		})
	}
}

func TestNewFilesInDirectoriesThatARestoreLostAreSent(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := restoredWithout(s, 12, func(step string, b *member) {
			if step == "tuesday" {
				b.mkdir("d/deep")
				b.mkdir("d/deep/er")
				b.wait()
			}
		})
		b.mkdir("d/deep/made")
		want := tree{"d/deep/er/one": "1", "d/deep/er/two": "2", "d/deep/made/three": "3"}
		for name, text := range want {
			b.write(name, text)
		}
		time.Sleep(time.Minute)
		b.connect()
		require.Subset(t, brief(requireSame(b, a)), want)
		require.Zero(t, b.Status().Held)
	})
}
