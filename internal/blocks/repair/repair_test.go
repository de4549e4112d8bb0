package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"vouch/internal/blocks/pack"
	"vouch/internal/blocks/placement"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

// servers makes one for each letter.
func servers(letters string) (all []*wire.Server) {
	for _, letter := range letters {
		all = append(all, &wire.Server{Name: string(letter), Role: "block"})
	}
	return all
}

func TestPlan(t *testing.T) {
	for _, c := range []struct{ good, down, fetch, owe string }{
		{good: "abc"},
		{good: "abc", down: "de"},
		{good: "ab", fetch: "c"},
		{good: "ab", down: "c", fetch: "d", owe: "c"},
		{good: "abd", down: "c", owe: "c"},
		{good: "abd", fetch: "c"},
		{good: "ab", down: "cd", fetch: "e", owe: "cd"},
		{good: "e", down: "a", fetch: "bc", owe: "a"},
	} {
		good := map[string]bool{}
		for _, server := range servers(c.good) {
			good[server.Name] = true
		}
		fetch, owe := plan(placement.New(nil), servers("abcde"), good, func(s *wire.Server) bool { return !strings.Contains(c.down, s.Name) })
		require.Equal(t, servers(c.fetch), fetch, "%+v", c)
		require.Equal(t, servers(c.owe), owe, "%+v", c)
	}
}

// others stands for the other servers, and records what they are asked.
type others struct {
	boot    map[string]uint64
	down    map[string]bool
	full    string
	served  string // This one has offered a all that it should hold.
	version uint64
	holds   map[string]map[wire.BlockKey]bool
	probed  int
	fetched []wire.BlockKey

	inReserve string // These take no spare copies.
}

func (o *others) wipe(name string) {
	o.boot[name]++
	o.holds[name] = map[wire.BlockKey]bool{}
}

func (o *others) Status(_ context.Context, on *wire.Server, request *wire.BlockStatusRequest) (*wire.BlockStatusReply, error) {
	if o.down[on.Name] {
		return nil, errors.New("down")
	}
	return &wire.BlockStatusReply{Mark: &wire.StoreMark{Boot: o.boot[on.Name]}, Intact: request.Seen.GetBoot() == o.boot[on.Name], Full: o.full == on.Name, PeerServed: o.served == on.Name}, nil
}

func (o *others) Probe(_ context.Context, on *wire.Server, request *wire.ProbeRequest) (*wire.ProbeReply, error) {
	reply := &wire.ProbeReply{Mark: &wire.StoreMark{Boot: o.boot[on.Name]}, MapVersion: o.version}
	for _, key := range wire.SplitKeys(request.Keys) {
		reply.States = append(reply.States, map[bool]wire.CopyState{true: wire.CopyState_GOOD}[o.holds[on.Name][key]])
		o.probed++
	}
	return reply, nil
}

func (o *others) Fetch(ctx context.Context, on *wire.Server, request *wire.ProbeRequest) (*wire.ProbeReply, error) {
	if request.Spare && strings.Contains(o.inReserve, on.Name) {
		reply, err := o.Probe(ctx, on, request)
		for i, state := range reply.States {
			reply.States[i] = cmp.Or(state, wire.CopyState_NO_ROOM)
		}
		return reply, err
	}
	for _, key := range wire.SplitKeys(request.Keys) {
		o.holds[on.Name][key], o.fetched = true, append(o.fetched, key)
	}
	return o.Probe(ctx, on, request)
}

// scene is server a, among others.
type scene struct {
	*others
	t        *testing.T
	repairer *Repairer
	layout   *placement.Layout
	now      time.Time
	stored   int
}

func newScene(t *testing.T, letters string) *scene {
	s := &scene{t: t, now: time.Unix(1e9, 0), layout: placement.New(&wire.ClusterMap{Version: 1, Servers: servers(letters)})}
	s.others = &others{version: 1, boot: map[string]uint64{}, down: map[string]bool{}, holds: map[string]map[wire.BlockKey]bool{}}
	for _, server := range s.layout.Servers {
		s.wipe(server.Name)
	}
	clock, quiet := func() time.Time { return s.now }, slog.New(slog.DiscardHandler)
	store, err := pack.Open(t.Context(), pack.Config{FS: faultdisk.Memory(), IndexFS: vfs.NewMem(), Boot: 1, Clock: clock, Logger: quiet})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	counter := prometheus.NewCounter(prometheus.CounterOpts{Name: "unused"})
	s.repairer, err = New(Config{
		Name: "a", Store: store, Peers: s.others, Layout: func() *placement.Layout { return s.layout },
		ReplaceAfter: time.Hour, Clock: clock, Logger: quiet, Copied: counter, Dropped: counter,
	})
	require.NoError(t, err)
	return s
}

// store gives a some new blocks of which it is a home.
func (s *scene) store(count int) {
	var blocks []pack.Block
	for ; len(blocks) < count; s.stored++ {
		data := fmt.Append(nil, s.stored)
		if key := (wire.BlockKey{Folder: 1, Hash: wire.Sum(data)}); s.isHome("a", key) {
			blocks = append(blocks, pack.Block{Key: key, Data: data})
		}
	}
	_, err := s.repairer.cfg.Store.Put(blocks)
	require.NoError(s.t, err)
}

func (s *scene) isHome(name string, key wire.BlockKey) bool {
	return placement.Has(s.layout.Homes(placement.PartitionOf(key.Hash)), name)
}

// work runs repair until it rests, counting afresh what it asks.
func (s *scene) work() {
	s.probed, s.fetched, s.now = 0, nil, s.now.Add(time.Minute)
	for _, server := range s.layout.Servers[1:] {
		s.repairer.Observe(s.t.Context(), server)
	}
	for more := true; more; {
		var err error
		more, err = s.repairer.Work(s.t.Context())
		require.NoError(s.t, err)
	}
}

func TestCostFollowsWhatChanged(t *testing.T) {
	s := newScene(t, "abc")
	s.store(5000)
	s.work()
	require.Len(t, s.fetched, 2*5000)
	s.work()
	require.Zero(t, s.probed, "nothing changed")

	s.down["b"] = true
	s.store(10)
	s.work()
	s.down["b"] = false
	s.work()
	require.Len(t, s.fetched, 10)
	require.Equal(t, 3*10, s.probed, "only what b missed is looked at")
}

func TestMostExposedBlocksGoFirst(t *testing.T) {
	s := newScene(t, "abcde")
	s.store(5000)
	s.work()
	s.wipe("b")
	s.wipe("c")
	s.work()
	lostTwo := func(key wire.BlockKey) bool { return s.isHome("b", key) && s.isHome("c", key) }
	firstOther := slices.IndexFunc(s.fetched, func(key wire.BlockKey) bool { return !lostTwo(key) })
	require.Positive(t, firstOther)
	require.False(t, slices.ContainsFunc(s.fetched[firstOther:], lostTwo))
}

func TestOnlyAPeerThatFailsIsNotWaitedFor(t *testing.T) {
	s := newScene(t, "ab")
	s.repairer.beganEmpty = false
	require.Error(t, s.repairer.CaughtUp())
	s.now = s.now.Add(time.Minute)
	require.ErrorContains(t, s.repairer.CaughtUp(), "catching up from b", "its answer may only be slow")
	s.down["b"] = true
	s.work()
	require.NoError(t, s.repairer.CaughtUp())
}

func TestAnEmptyServerIsNotReadyWhileItsBlocksMayBeOnlyOnSilentPeers(t *testing.T) {
	s := newScene(t, "abcd")
	s.down["b"], s.down["c"], s.down["d"] = true, true, true
	s.work()
	s.work()
	require.Error(t, s.repairer.CaughtUp())
	s.down["b"], s.served = false, "b"
	s.work()
	require.NoError(t, s.repairer.CaughtUp(), "the cluster is new")
	s.store(1)
	require.Error(t, s.repairer.CaughtUp())
}

func TestACutInMidRefillMakesNoServerReady(t *testing.T) {
	s := newScene(t, "abc")
	s.repairer.beganEmpty = false
	silence := func(names string) error {
		for _, name := range []string{"b", "c"} {
			s.down[name] = strings.Contains(names, name)
		}
		s.now = s.now.Add(time.Minute)
		s.work()
		return s.repairer.CaughtUp()
	}
	require.Error(t, silence("bc"), "they have only just been asked")
	require.NoError(t, silence("bc"), "nothing is known to be lacking")
	require.Error(t, silence(""))
	require.Error(t, silence("bc"))
	s.served = "b"
	require.NoError(t, silence("c"))
	require.Error(t, silence(""))
}

func TestAServerThatTookNoCopiesIsServedOnlyOnceItHasThem(t *testing.T) {
	for name, away := range map[string]func(*scene, bool){
		"full": func(s *scene, is bool) { s.full = map[bool]string{true: "b"}[is] },
		"down": func(s *scene, is bool) { s.down["b"] = is },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, "abc")
			served := func() bool {
				reply, err := s.repairer.Status(&wire.BlockStatusRequest{Peer: "b", PeerBoot: s.boot["b"]})
				require.NoError(t, err)
				return reply.PeerServed
			}
			s.work()
			away(s, true)
			s.store(10)
			s.work()
			require.False(t, served())
			away(s, false)
			s.repairer.Observe(t.Context(), s.layout.Servers[1])
			require.False(t, served())
			s.work()
			require.True(t, served())
			require.Len(t, s.holds["b"], 10)
		})
	}
}

func TestAWalkThatWasInterruptedServesNobody(t *testing.T) {
	const blocks = 3 * batchKeys
	s := newScene(t, "abc")
	s.work()
	s.down["b"] = true
	s.store(blocks)
	s.work()
	step := func() {
		s.now = s.now.Add(time.Minute)
		s.repairer.Observe(t.Context(), s.layout.Servers[1])
		_, err := s.repairer.Work(t.Context())
		require.NoError(t, err)
	}
	s.down["b"] = false
	step()
	require.Len(t, s.holds["b"], batchKeys)
	s.down["b"] = true
	s.store(100)
	s.work()
	s.down["b"] = false
	for range 10 {
		step()
		reply, err := s.repairer.Status(&wire.BlockStatusRequest{Peer: "b", PeerBoot: s.boot["b"]})
		require.NoError(t, err)
		if reply.PeerServed {
			require.Equal(t, blocks+100, len(s.holds["b"]))
			return
		}
	}
	t.Fatal("it was never served")
}

func TestRoutineCallsDoNotGrowWithTheServers(t *testing.T) {
	for _, letters := range []string{"abcd", "abcdefghijklmnopqrstuvwxyz"} {
		s := newScene(t, letters)
		s.work()
		s.repairer.caughtUp = true
		const turns = 104
		asked := map[string]int{}
		observe := func(ticks int) {
			clear(asked)
			for tick := range ticks {
				for _, server := range s.repairer.toObserve(tick) {
					asked[server.Name]++
				}
			}
		}
		observe(turns * int(routineEvery/watchPause))
		require.Len(t, asked, len(letters)-1)
		require.Equal(t, turns/len(letters), asked["d"])

		_, err := s.repairer.Status(&wire.BlockStatusRequest{Peer: "d", PeerBoot: s.boot["d"] + 1})
		require.NoError(t, err)
		observe(1)
		require.Equal(t, map[string]int{"d": 1}, asked, "one that has restarted is asked at once")

		pause, _ := feedPace(len(letters))
		require.Equal(t, workPause, pause/time.Duration(len(letters)-1))
	}
}

func TestWorkWaitsAMomentForAServerThatHasNotBeenAsked(t *testing.T) {
	s := newScene(t, "abc")
	s.repairer.Observe(t.Context(), s.layout.Servers[1])
	require.True(t, s.repairer.awaitsAnswer())
	s.now = s.now.Add(silenceToIgnore)
	require.False(t, s.repairer.awaitsAnswer())
}
