package files_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/folder"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

// disaster returns what puts the servers back as they are now, as 'vouch admin restore' does. It leaves everyone offline.
func (s *servers) disaster(members ...*member) func() {
	settle(members...)
	restore := s.backUp()
	return func() {
		for _, m := range members {
			m.disconnect()
		}
		time.Sleep(time.Hour)
		restore()
		restore, s.restored = s.backUp(), s.restored+1
		s.meta.Fork(uint64(time.Now().UnixMicro()))
	}
}

func connectInTurn(members ...*member) {
	for _, m := range members {
		m.connect()
		m.wait()
	}
}

// withoutDates shortens conflict copies' names to "NAME (conflict from DEVICE".
func withoutDates(files tree) tree {
	short := tree{}
	for name, text := range files {
		if before, after, is := strings.Cut(name, "(conflict from "); is {
			name = before + "(conflict from " + strings.Fields(after)[0]
		}
		if _, taken := short[name]; taken {
			name += " again"
		}
		short[name] = text
	}
	return short
}

var lostChanges = map[string]func(m *member){
	"new files":      func(m *member) { m.mkdir("n"); m.mkdir("n/empty"); m.write("n/x", "new"); m.write("nothing", "") },
	"edits":          func(m *member) { m.write("a", "one"); m.wait(); m.write("a", "two") },
	"a patch":        func(m *member) { m.open("large", os.O_WRONLY).write("patch").close() },
	"a move":         func(m *member) { m.rename("a", "d/moved") },
	"moved, edited":  func(m *member) { m.rename("a", "d/moved"); m.wait(); m.write("d/moved", "edited") },
	"deletions":      func(m *member) { m.remove("a"); m.remove("d/e/f"); m.remove("d/e") },
	"a name again":   func(m *member) { m.remove("a"); m.wait(); time.Sleep(time.Minute); m.mkdir("a") },
	"a swap":         func(m *member) { m.rename("a", "x"); m.wait(); m.rename("b", "a"); m.wait(); m.rename("x", "b") },
	"upside down":    func(m *member) { m.rename("d/e", "e"); m.rename("d", "e/d") },
	"emptied":        func(m *member) { m.rename("d/e/f", "f"); m.remove("d/e"); m.wait(); m.write("d/e", "a file now") },
	"into a new one": func(m *member) { m.mkdir("n"); m.rename("d", "n/d"); m.wait(); m.mkdir("d") },
}

func studio(s *servers) (a, b *member) {
	a, b = s.join("a"), s.join("b")
	a.mkdir("d")
	a.mkdir("d/e")
	for _, name := range []string{"a", "b", "d/e/f"} {
		a.write(name, "old "+name)
	}
	a.write("large", strings.Repeat("large", 100))
	return a, b
}

func TestAnAuthorSendsAgainWhatARestoreLost(t *testing.T) {
	for name, change := range lostChanges {
		for _, authorFirst := range []bool{true, false} {
			t.Run(fmt.Sprint(name, "/", authorFirst), func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := studio(s)
					c := s.join("c")
					strike := s.disaster(a, b, c)
					change(b)
					want := requireSame(b, a, c)
					for range 2 { // The same backup may be restored again.
						if strike(); authorFirst {
							connectInTurn(b, a, c)
						} else {
							connectInTurn(a, b, c)
						}
						require.Equal(t, brief(want), brief(requireSame(a, b, c)))
						require.Empty(t, b.Status().Problems)
						require.Empty(t, c.Status().Problems, "it came after the author, so it had nothing to keep")
					}
				})
			})
		}
	}
}

func TestOnlyTheLostBlocksAreSentAgain(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("large", largeBefore)
		strike := s.disaster(a, b)
		b.open("large", os.O_WRONLY).write("patch").close()
		b.wait()
		time.Sleep(time.Minute)
		strike()
		b.sent.Store(0)
		connectInTurn(b, a)
		require.Equal(t, brief(tree{"large": "patch" + largeBefore[5:]}), brief(requireSame(a, b)))
		require.InDelta(t, wire.BlockSize, b.sent.Load(), 4096)
	})
}

func TestWaitCoversWhatIsSentAgain(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		b := s.join("b")
		strike := s.disaster(b)
		b.write("large", noise(1, 2<<20))
		b.wait()
		strike()
		b.holdUploads = true
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		b.emptyPages = 1 // So that the wait begins first.
		b.connect()
		require.ErrorIs(t, b.Wait(ctx), context.DeadlineExceeded)
	})
}

func TestWorkDoneDuringTheOutageFollowsWhatIsSentAgain(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := studio(s)
		strike := s.disaster(a, b)
		b.mkdir("n")
		for _, name := range []string{"a", "b", "d/e/f", "n/edited", "n/moved", "n/deleted", "n/open"} {
			b.write(name, "lost "+name)
		}
		b.wait()
		strike()
		b.write("a", "offline")
		b.remove("b")
		b.rename("d/e/f", "n/f")
		b.write("n/edited", "offline")
		b.rename("n/moved", "moved")
		b.remove("n/deleted")
		open := b.open("n/open", os.O_WRONLY|os.O_APPEND).write(" and")
		time.Sleep(time.Minute)
		connectInTurn(b)
		open.write(" more").close()
		b.wait()
		connectInTurn(a)
		require.Equal(t, brief(tree{
			"a": "offline", "d": "/", "d/e": "/", "large": strings.Repeat("large", 100), "moved": "lost n/moved",
			"n": "/", "n/f": "lost d/e/f", "n/edited": "offline", "n/open": "lost n/open and more",
		}), brief(requireSame(a, b)))
		require.Empty(t, b.Status().Problems)
	})
}

func TestNewWorkAfterARestoreIsNeverOverwritten(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := studio(s)
		c := s.join("c")
		others := []*member{c, s.join("d"), s.join("e")}
		for _, name := range []string{"moved by both", "deleted by a", "moved by a"} {
			a.write(name, "old")
		}
		strike := s.disaster(append(others, a, b)...)
		b.write("a", "lost")
		b.remove("b")
		b.write("new", "lost")
		b.rename("moved by both", "by b")
		b.write("deleted by a", "lost")
		b.write("moved by a", "lost")
		settle(append(others, b)...)
		strike()
		connectInTurn(a)
		a.write("a", "since")
		a.write("b", "since")
		a.write("new", "since")
		a.rename("moved by both", "by a")
		a.remove("deleted by a")
		a.rename("moved by a", "elsewhere")
		a.wait()
		for _, m := range append(others, b) {
			m.connect()
		}
		require.Equal(t, brief(tree{
			"a": "since", "a (conflict from b": "lost", "b": "since", "new": "since", "new (conflict from b": "lost",
			"by a": "old", "deleted by a": "lost", "elsewhere": "lost", "d": "/", "d/e": "/", "d/e/f": "old d/e/f", "large": strings.Repeat("large", 100),
		}), withoutDates(brief(requireSame(append(others, b, a)...))))
	})
}

func TestEachAuthorSendsTheirOwnPartOfAFile(t *testing.T) {
	for _, order := range [][]int{{0, 1, 2}, {2, 1, 0}, {1, 2, 0}} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := studio(s)
			c := s.join("c")
			members := []*member{a, b, c}
			strike := s.disaster(members...)
			a.mkdir("n")
			a.write("n/x", "by a")
			a.write("b", "by a")
			settle(members...)
			b.write("n/x", "by b")
			b.write("a", "by b")
			b.rename("b", "n/b")
			settle(b, a, c)
			c.rename("a", "n/a")
			want := requireSame(c, a, b)
			strike()
			for _, i := range order {
				connectInTurn(members[i])
			}
			require.Equal(t, brief(want), brief(requireSame(members...)), order)
		})
	}
}

func TestANameThatAColleagueFreedIsNoConflict(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := studio(s)
		strike := s.disaster(a, b)
		a.remove("a")
		a.rename("b", "d/b")
		a.rename("d/e", "e")
		settle(a, b)
		b.write("a", "new")
		b.write("b", "new")
		b.mkdir("d/e")
		want := requireSame(b, a)
		strike()
		connectInTurn(b, a)
		require.Equal(t, want, requireSame(a, b))
	})
}

func TestAnEditOfWorkThatWasSentAgainIsNoConflict(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := studio(s)
		strike := s.disaster(a, b)
		a.write("a", "first")
		settle(a, b)
		a.disconnect()
		b.write("a", "second")
		want := b.tree()
		b.wait()
		strike()
		connectInTurn(a, b)
		require.Equal(t, brief(want), brief(requireSame(a, b)))
	})
}

func TestWorkWhoseAuthorIsGoneIsKeptByEveryMember(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := studio(s)
		c := s.join("c")
		strike := s.disaster(a, b, c)
		want := a.tree()
		b.mkdir("n")
		b.write("n/x", "lost")
		b.write("a", "lost")
		settle(b, a, c)
		strike()
		connectInTurn(a, c)
		require.Equal(t, brief(want), brief(requireSame(a, c)))
		for _, m := range []*member{a, c} {
			require.Equal(t, tree{"n/x": "lost", "a": "lost"}, m.keptAside())
		}
	})
}

func TestSendingAgainOutlastsACrash(t *testing.T) {
	for _, when := range []string{"in the snapshot", "before the commit"} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := studio(s)
			strike := s.disaster(a, b)
			for _, name := range []string{"new files", "a swap", "a patch", "emptied"} {
				lostChanges[name](b)
			}
			want := requireSame(b, a)
			strike()
			b.online.Store(true)
			err := b.LearnSnapshot(folderID, func(page []byte) (*wire.SnapshotReply, error) {
				if page != nil {
					return nil, errors.New("cut off")
				}
				reply, err := folder.Snapshot(s.meta.View(), &wire.SnapshotRequest{Folder: folderID})
				if when == "in the snapshot" {
					reply.Revisions, reply.NextPage = reply.Revisions[:len(reply.Revisions)/2], []byte("more")
				}
				return reply, err
			})
			require.Equal(t, when == "in the snapshot", err != nil)
			b.online.Store(false)
			time.Sleep(time.Minute)
			b.cutPower(faultdisk.LoseEverything)
			b.comeBack()
			connectInTurn(a)
			require.Equal(t, brief(want), brief(requireSame(a, b)), when)
			require.Empty(t, b.keptAside())
		})
	}
}

func TestWorkThatTheIndexHasLostIsLeftToQuarantine(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := studio(s)
		strike := s.disaster(a, b)
		b.write("new", "lost")
		b.write("a", "lost")
		b.wait()
		time.Sleep(time.Minute)
		strike()
		b.loseIndex()
		b.comeBack()
		require.Equal(t, tree{"new": "lost", "a": "lost"}, b.keptAside())
	})
}

func TestOldWorkIsLeftToQuarantine(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		b := s.join("b")
		strike := s.disaster(b)
		b.write("new", "lost")
		b.wait()
		time.Sleep(100 * 24 * time.Hour)
		strike()
		connectInTurn(b)
		require.Equal(t, tree{"new": "lost"}, b.keptAside())
	})
}

// Whatever one device did since the backup, and then offline, the folder ends as that device has it.
func TestRandomWorkIsSentAgainWhole(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				random := rand.New(rand.NewPCG(seed, 0))
				a, b := s.join("a"), s.join("b")
				work := func(m *member, steps int) {
					for step := range steps {
						m.changeSomething(random, fmt.Sprint(m.name, step, random.Int()))
						time.Sleep(time.Duration(random.IntN(2)) * time.Second)
					}
					time.Sleep(time.Minute)
				}
				work(a, 20)
				strike := s.disaster(a, b)
				work(b, 25)
				settle(b, a)
				strike()
				work(b, int(seed%3)*5)
				want := b.tree()
				connectInTurn(b, a)
				require.Equal(t, want, requireSame(a, b))
				require.Empty(t, b.keptAside())
			})
		})
	}
}

// With several authors, names may clash, since each sends alone. But all that they still show is in the folder afterwards.
func TestRandomWorkOfManyAuthorsIsSentAgain(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inBubble(t, func(t *testing.T, s *servers) {
				random := rand.New(rand.NewPCG(seed, 1))
				members := []*member{s.join("a"), s.join("b"), s.join("c")}
				work := func(steps int) {
					for range steps {
						m := members[random.IntN(len(members))]
						m.changeSomething(random, fmt.Sprint(m.name, random.Int()))
						settle(append([]*member{m}, members...)...)
					}
				}
				work(15)
				strike := s.disaster(members...)
				work(20)
				want := requireSame(members...)
				strike()
				for _, i := range random.Perm(len(members)) {
					if members[i].connect(); seed%2 == 0 {
						members[i].wait()
					}
				}
				settle(members...)
				got := requireSame(members...)
				require.Subset(t, append(slices.Collect(maps.Values(got)), "/"), slices.Collect(maps.Values(want)), "%v\n%v", want, got)
			})
		})
	}
}

func (m *member) changeSomething(random *rand.Rand, text string) {
	now, directories := m.tree(), []string{""}
	names := slices.Sorted(maps.Keys(now))
	for _, name := range names {
		if now[name] == "/" {
			directories = append(directories, name+"/")
		}
	}
	to := directories[random.IntN(len(directories))] + string(rune('p'+random.IntN(4)))
	from := append(names, "")[random.IntN(max(1, len(names)))]
	_, taken := now[to]
	switch verb := random.IntN(6); {
	case verb == 0 && !taken:
		m.mkdir(to)
	case verb <= 2 && now[to] != "/":
		m.write(to, text)
	case from == "":
	case verb <= 4 && !taken && !strings.HasPrefix(to, from+"/"):
		m.rename(from, to)
	case !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, from+"/") }):
		m.remove(from)
	}
}
