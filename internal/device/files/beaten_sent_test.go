package files_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/sync/syncer"
	"vouch/internal/gateway/series/seriestest"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

// busyGateway keeps a member's commits waiting, or only their answers, while its updates flow.
type busyGateway struct {
	*gateway
	holdsCommits, holdsAnswers atomic.Bool
	passes                     atomic.Bool // One that is held goes through.
}

func (g *busyGateway) SendCommit(ctx context.Context, request *wire.CommitRequest) (reply *wire.CommitReply, err error) {
	outlasts := func(holds *atomic.Bool) bool {
		for holds.Load() && ctx.Err() == nil && !g.passes.Swap(false) {
			time.Sleep(100 * time.Millisecond)
		}
		return ctx.Err() == nil
	}
	if outlasts(&g.holdsCommits) {
		reply, err = g.gateway.SendCommit(ctx, request)
	}
	if !outlasts(&g.holdsAnswers) {
		return nil, ctx.Err()
	}
	return reply, err
}

func (m *member) connectToBusyGateway() *busyGateway {
	m.disconnect()
	g := &busyGateway{gateway: &gateway{member: m, order: seriestest.New(m.servers.newRandom())}}
	g.holdsCommits.Store(true)
	ctx, cancel := context.WithCancel(context.Background())
	var loops sync.WaitGroup
	core := m.Core
	m.online.Store(true)
	m.hangUp = func() { cancel(); loops.Wait() }
	core.SetFolders([]*wire.Grant{{Folder: &wire.Folder{Id: folderID, Name: "shared"}, Permission: m.permission}})
	core.SetConnected(true)
	loops.Go(func() { syncer.NewSender(g, slog.New(slog.DiscardHandler)).Run(ctx, core) })
	loops.Go(func() { m.follow(ctx, core) })
	return g
}

const atOnce = 10 * time.Millisecond

func TestEachWinnerShowsAtOnceThoughTheSavesThatLostHaveBeenSent(t *testing.T) {
	for name, interrupt := range map[string]func(*member){
		"running": nil,
		"killed":  (*member).kill,
		"cut":     func(m *member) { m.cutPower(faultdisk.LoseEverything) },
	} {
		for _, isNew := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", new ", isNew), func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := s.join("a"), s.join("b")
					if !isNew {
						b.write("doc", "first")
						settle(b, a)
					}
					g, want := a.connectToBusyGateway(), []string{"theirs 2"}
					for round := range 3 {
						mine, theirs := fmt.Sprint("mine ", round), fmt.Sprint("theirs ", round)
						a.open("doc", overwrite).write(mine).sync().close()
						reader := a.open("doc", 0)
						time.Sleep(time.Second)
						b.write("doc", theirs)
						time.Sleep(atOnce)
						require.Equal(t, theirs, a.read("doc"))
						require.Contains(t, contents(a.tree()), mine)
						kept, err := reader.readAll()
						require.NoError(t, err)
						require.Equal(t, mine, kept)
						reader.close()
						want = append(want, mine)
					}
					if interrupt != nil {
						interrupt(a)
						a.start()
						a.connect()
					}
					g.holdsCommits.Store(false)
					shown := requireSame(a, b)
					require.Equal(t, "theirs 2", shown["doc"])
					require.ElementsMatch(t, want, contents(shown))
					require.Empty(t, a.Status().Problems)
				})
			})
		}
	}
}

func TestWhatIsDoneToTheCopyOfASentSaveNeverBefallsTheWinner(t *testing.T) {
	for name, c := range map[string]struct {
		change func(a *member, copied string)
		others []string
	}{
		"nothing": {func(*member, string) {}, nil},
		"deleted": {(*member).remove, nil},
		"edited":  {func(a *member, copied string) { a.write(copied, "draft"); a.write(copied, "a draft") }, []string{"a draft"}},
		"moved":   {func(a *member, copied string) { a.rename(copied, "kept") }, []string{"fixed"}},
	} {
		for _, isNew := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", new ", isNew), func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := s.join("a"), s.join("b")
					if !isNew {
						b.write("doc", "first")
						settle(b, a)
					}
					g := a.connectToBusyGateway()
					a.write("doc", "fixed")
					for _, theirs := range []string{"half fixed", "fixed"} {
						time.Sleep(time.Second)
						b.write("doc", theirs)
					}
					c.change(a, path.Base(a.Conflicts()[0].Path))
					time.Sleep(time.Second)
					g.holdsCommits.Store(false)
					shown := requireSame(a, b)
					require.Equal(t, "fixed", shown["doc"])
					delete(shown, "doc")
					require.ElementsMatch(t, c.others, contents(shown))
				})
			})
		}
	}
}

func TestASaveThatHasWonIsNoCopyWhileItsAnswerIsLate(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.write("doc", "first")
		settle(b, a)
		g := a.connectToBusyGateway()
		g.holdsAnswers.Store(true)
		g.holdsCommits.Store(false)
		a.write("doc", "mine")
		for range 2 {
			time.Sleep(time.Second)
			b.write("doc", b.read("doc")+"+")
		}
		time.Sleep(time.Second)
		require.Len(t, a.tree(), 1)
		g.holdsAnswers.Store(false)
		require.Equal(t, tree{"doc": "mine++"}, requireSame(a, b))
	})
}

func TestAColleaguesFilesShowWhateverHasBeenSent(t *testing.T) {
	for _, c := range [][2]string{
		{"mv d/doc moved", "u d/doc"}, {"rm d", "u d/doc"}, {"w d/doc;mv d/doc mine", "u d/doc"},
		{"mv d/doc new", "u new"}, {"md e;w e/mine", "md e;u e/theirs"},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				b.play("md d;w d/doc")
				settle(b, a)
				a.disconnect()
				a.play(c[0] + ";s")
				g := a.connectToBusyGateway()
				b.play("s;" + c[1])
				time.Sleep(2 * time.Second)
				here := contents(a.tree())
				require.Contains(t, here, unread)
				g.holdsCommits.Store(false)
				require.ElementsMatch(t, here, contents(requireSame(a, b)))
			})
		})
	}
}

func TestRandomChangesAtABusyGatewayConverge(t *testing.T) {
	eachOfSeeds(t, 40, func(t *testing.T, s *servers, random *rand.Rand) {
		members := []*member{s.join("A"), s.join("B")}
		c := &crowd{t: t, random: random, members: members, owed: map[string]bool{}, writers: map[*member][]*openFile{}}
		for range random.IntN(12) {
			c.act(members[1])
		}
		settle(members...)
		g := members[0].connectToBusyGateway()
		for range 4 + random.IntN(40) {
			c.act(pick(random, members...))
			event := random.IntN(16)
			if *trace {
				t.Logf("event %d", event)
			}
			if time.Sleep(time.Duration(event%3) * time.Second); slices.Contains([]int{1, 2, 3}, event) {
				g.holdsCommits.Store(event != 1)
				g.holdsAnswers.Store(event != 2)
			}
		}
		g.holdsCommits.Store(false)
		g.holdsAnswers.Store(false)
		c.requireConverged(s)
	})
}

func TestARevisionThatBringsItsBytesOvertakesAnEarlierDownload(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.stallDownloads()
		b.write("doc", "to be fetched")
		time.Sleep(time.Minute)
		s.mu.Lock()
		s.terse = false
		s.mu.Unlock()
		b.write("doc", "inline")
		time.Sleep(time.Second)
		began := time.Now()
		require.Equal(t, "inline", a.read("doc"))
		require.Less(t, time.Since(began), time.Second)
		time.Sleep(2 * time.Hour)
		require.Equal(t, tree{"doc": "inline"}, requireSame(a, b))
		require.NoError(t, a.Audit())
	})
}
