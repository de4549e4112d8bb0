package files_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/blockcodec"
	"vouch/internal/device/files"
	"vouch/internal/device/rules/fetch"
	"vouch/internal/device/sync/syncer"
	"vouch/internal/disk"
	"vouch/internal/gateway/series/seriestest"
	"vouch/internal/meta/folder"
	"vouch/internal/rpc"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/testbed/apart"
	"vouch/internal/wire"
)

const folderID = 7

// servers is the real folder state machine and a map of blocks, with no network.
type servers struct {
	t    *testing.T
	meta *folder.Memory

	mu      sync.Mutex
	blocks  map[wire.Hash][]byte
	log     []*wire.Update
	changed chan struct{}
	ops     int
	traced  bool
	terse   bool // Updates carry no blocks, as when a device is far behind.

	restored uint64 // As in wire.Grant.
	// defers, if set, is the answer to every commit.
	defers atomic.Pointer[wire.Deferral]

	seed    uint64
	streams atomic.Uint32
	editors sync.Map // Those that any member has served.
}

// newRandom returns a stream that follows from the seed. Goroutines and maps still take their own order.
func (s *servers) newRandom() *rand.ChaCha8 {
	return rand.NewChaCha8(wire.Sum(fmt.Append(nil, s.seed, s.streams.Add(1))))
}

// inBubble runs a scenario on a fake clock, so that settling takes no real time.
func inBubble(t *testing.T, scenario func(t *testing.T, s *servers)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		scenario(t, &servers{t: t, meta: folder.NewMemory(), blocks: map[wire.Hash][]byte{}, changed: make(chan struct{})})
	})
}

func (s *servers) commit(device string, request *wire.CommitRequest) *wire.CommitReply {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, block := range request.Blocks {
		base := s.blocks[wire.Hash(append(block.Patch.GetBase(), make([]byte, 32)...))]
		if data, err := blockcodec.Decode(block, base); err == nil {
			s.blocks[wire.Hash(block.Hash)] = append([]byte(nil), data...)
		} else if block.Patch == nil || base != nil { // A gateway would refuse the whole commit.
			s.t.Errorf("%s sent a bad block: %v", device, err)
		}
	}
	reply := new(wire.CommitReply)
	for _, op := range request.Ops {
		if err := op.Check(); err != nil {
			s.t.Errorf("%s sent a malformed op: %v: %v", device, err, op)
		}
		for _, hash := range wire.SplitHashes(op.Content.GetHashes()) {
			if s.blocks[hash] == nil {
				reply.Missing = append(reply.Missing, hash[:]...)
			}
		}
	}
	if reply.Missing != nil {
		return reply
	}
	update := &wire.Update{Folder: folderID, Blocks: request.CloneVT().Blocks}
	if s.terse {
		update.Blocks = nil
	}
	reply.Outcomes, update.Revisions = s.meta.Commit(folderID, device, request.Ops...)
	if s.ops += len(request.Ops); len(update.Revisions) > 0 {
		s.log = append(s.log, update)
		close(s.changed)
		s.changed = make(chan struct{})
	}
	if s.traced {
		for i, op := range request.Ops {
			s.t.Logf("  %s: %s %.4x after %.4x, file %x at %x/%s -> %s %x", device, op.Verb, op.Id, op.Parent, op.File, op.Place.Directory, op.Place.Name, reply.Outcomes[i].Result, reply.Outcomes[i].File)
		}
	}
	return reply
}

// frozen returns the one deferral that is the answer to uploads too.
func (s *servers) frozen() error {
	if deferral := s.defers.Load(); deferral.GetReason() == wire.Frozen {
		return deferral.Err()
	}
	return nil
}

func (s *servers) revisions() (all []*wire.Revision) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, update := range s.log {
		all = append(all, update.Revisions...)
	}
	return all
}

// story lists the log as people would tell it: "name=content", "name/" or "-name".
func (s *servers) story() (told []string) {
	for _, r := range s.revisions() {
		switch {
		case r.Deleted:
			told = append(told, "-"+string(r.Place.Name))
		case r.Kind == wire.Kind_DIRECTORY:
			told = append(told, string(r.Place.Name)+"/")
		default:
			told = append(told, string(r.Place.Name)+"="+s.text(r.Content))
		}
	}
	return told
}

func (s *servers) text(content *wire.Content) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	var text strings.Builder
	for _, hash := range wire.SplitHashes(content.GetHashes()) {
		text.Write(s.blocks[hash])
	}
	return text.String() + string(content.GetLinkTarget())
}

// member is a core on a fault disk, the client's sender and a follower for it, and an application.
type member struct {
	enrolledNs int64
	*files.Core
	t          *testing.T
	servers    *servers
	name       string
	user       string
	disk       *faultdisk.Disk
	outside    *faultdisk.Disk // Memory that lasts as long as programs do.
	lasting    *faultdisk.Disk // Beyond the state, on a disk.
	boots      uint64
	fs         disk.FS
	wrap       func(disk.FS) disk.FS
	configure  func(*files.Config)
	permission wire.Permission
	budget     int64
	memory     int64
	crashed    bool
	process    files.Process // Zero gives each call a process of its own.

	online     atomic.Bool
	paging     atomic.Bool // The servers that give it a snapshot answer about history too.
	hangUp     func()
	fetched    atomic.Int64
	sent       atomic.Int64
	sentInVain atomic.Int64 // Of sent, in commits that got no answer.
	asked      atomic.Int64 // Questions about missing blocks.
	questions  atomic.Int64 // About history.

	beforeFetch func(wire.Hash)
	delay       func()        // Passes while each message travels.
	outage      chan struct{} // If set, a patient fetch waits for it to be closed.
	holdUploads bool
	logDelay    time.Duration // Passes before a new connection brings any of the log.
	putDelay    time.Duration
	emptyPages  int // That precede a snapshot, ten seconds apart.
}

var (
	lastProcess atomic.Uint32
	parents     sync.Map
	forks       sync.Map
	groups      sync.Map
	ended       sync.Map // Editors that have.
)

func newProcess() files.Process { return files.Process(lastProcess.Add(1)) }

// editors has the processes from newEditor run until they are in ended. Any other is gone once it has made its calls.
// It is also a kernel that hears everything at once.
type editors struct{ running *sync.Map }

const firstEditor = 1 << 30

func newEditor() files.Process { return firstEditor + newProcess() }

func (e editors) Running() (running []files.Process) {
	for p := range e.running.Range {
		running = append(running, p.(files.Process))
	}
	slices.Sort(running)
	return running
}

func (editors) InvalidateName(files.Node, string)        {}
func (editors) InvalidateNode(files.Node)                {}
func (editors) InvalidateAttributes(files.Node)          {}
func (editors) DirectoryMoved(_, _ files.Node, _ string) {}
func (editors) DropPages(files.Node)                     {}

func (editors) Expect([]files.Cached) func() { return func() {} }

func (editors) Fence() func(uint64) bool {
	last := uint64(firstEditor + lastProcess.Load())
	return func(started uint64) bool { return started <= last }
}

func (editors) Describe(p files.Process) (files.ProcessInfo, bool) {
	parent, _ := parents.LoadOrStore(p, files.Process(0))
	_, hasEnded := ended.Load(p)
	_, isFork := forks.Load(p)
	group, _ := groups.LoadOrStore(p, files.Process(0))
	command := editors{}.Watch(p).Status().Command
	return files.ProcessInfo{
		Stamp: uint64(p), Started: uint64(p), Parent: parent.(files.Process), IsShell: command.IsShell(), IsVersionControl: command.Name == "git", Copies: command.Name == "cp",
		IsFork: isFork, Group: group.(files.Process),
	}, p >= firstEditor && !hasEnded
}

func (s *servers) join(name string) *member {
	m := &member{t: s.t, servers: s, name: name, enrolledNs: time.Now().UnixNano(), disk: faultdisk.New(faultdisk.Memory(), 1), outside: faultdisk.New(faultdisk.Memory(), 1), permission: wire.Permission_WRITE}
	m.lasting = faultdisk.New(faultdisk.Memory(), 1)
	m.start()
	m.connect()
	s.t.Cleanup(m.stop)
	m.wait()
	return m
}

func (m *member) start() {
	fsys := m.disk.Boot()
	if m.wrap != nil {
		fsys = m.wrap(fsys)
	}
	cfg := files.Config{Disk: fsys, Memory: m.disk.Shm(), Remote: m, Processes: editors{&m.servers.editors}, Kernel: editors{}, Device: m.name, EnrolledNs: m.enrolledNs, Budget: m.budget, QueueMemory: m.memory, Random: m.servers.newRandom()}
	cfg.User = func() string { return m.user }
	if m.outside != nil {
		cfg.Outside = m.outside.Boot()
	}
	if cfg.Boot = m.boots; m.lasting != nil {
		cfg.Lasting = m.lasting.Boot()
	}
	if m.configure != nil {
		m.configure(&cfg)
	}
	core, err := files.Open(cfg)
	require.NoError(m.t, err)
	m.Core, m.fs = core, fsys
}

func (m *member) stop() {
	m.disconnect()
	_ = m.Close()
}

func (m *member) kill() {
	m.crashed = true
	if m.disk.Kill(); m.outside != nil {
		m.outside.Kill()
	}
	if m.lasting != nil {
		m.lasting.Kill()
	}
	m.stop()
}

func (m *member) cutPower(loss faultdisk.Loss) {
	m.crashed = true
	m.disk.SetLoss(loss)
	require.NoError(m.t, m.disk.CutPower())
	m.stop()
}

func (m *member) disconnect() {
	if m.online.Swap(false) {
		m.SetConnected(false)
		m.hangUp()
	}
}

func (m *member) connect() {
	if m.online.Swap(true) {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	var loops sync.WaitGroup
	m.hangUp = func() { cancel(); loops.Wait() }
	core, order := m.Core, seriestest.New(m.servers.newRandom())
	core.SetFolders([]*wire.Grant{{Folder: &wire.Folder{Id: folderID, Name: "shared"}, Permission: m.permission, Restored: m.servers.restored}})
	core.SetConnected(true)
	loops.Go(func() {
		syncer.NewSender(&gateway{member: m, order: order}, slog.New(slog.DiscardHandler)).Run(ctx, core)
	})
	loops.Go(func() { time.Sleep(m.logDelay); m.follow(ctx, core) })
}

// travel reports whether the connection has outlasted a message's delay.
func (m *member) travel() bool {
	if m.delay != nil {
		m.delay()
	}
	return m.online.Load()
}

// gateway is how a member's sender reaches the servers.
type gateway struct {
	*member
	order *seriestest.Gateway
}

func (g *gateway) SendCommit(ctx context.Context, request *wire.CommitRequest) (*wire.CommitReply, error) {
	g.sent.Add(int64(request.SizeVT()))
	reply, err := g.order.Commit(ctx, request, func() (*wire.CommitReply, error) {
		if deferral := g.servers.defers.Load(); deferral != nil {
			return nil, deferral.Err()
		} else if g.servers.lacks(request.Cursor) {
			return nil, rpc.Errorf(rpc.Invalid, "the servers have gone back")
		}
		g.travel()
		defer g.travel()
		return g.servers.commit(g.name, request), nil
	})
	if err != nil {
		g.sentInVain.Add(int64(request.SizeVT()))
	}
	return reply, err
}

func (g *gateway) Missing(ctx context.Context, request *wire.MissingRequest) (*wire.MissingReply, error) {
	g.asked.Add(1)
	if err := g.servers.frozen(); err != nil {
		return nil, err
	}
	if g.holdUploads {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return &wire.MissingReply{Hashes: g.servers.lacking(request.Hashes)}, nil
}

func (s *servers) lacking(hashes []byte) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return wire.JoinHashes(slices.DeleteFunc(wire.SplitHashes(hashes), func(hash wire.Hash) bool { return s.blocks[hash] != nil }))
}

func (*gateway) Keep(context.Context, *wire.KeepRequest) error { return nil }

func (g *gateway) Put(ctx context.Context, request *wire.PutBlockRequest) error {
	if err := g.servers.frozen(); err != nil {
		return err
	}
	if g.holdUploads {
		<-ctx.Done()
		return ctx.Err()
	}
	time.Sleep(g.putDelay)
	g.servers.mu.Lock()
	defer g.servers.mu.Unlock()
	for _, block := range request.Blocks {
		data, err := blockcodec.Decode(block, nil)
		if err != nil {
			g.t.Errorf("%s uploaded a bad block: %v", g.name, err)
		}
		g.sent.Add(int64(len(block.Data)))
		g.servers.blocks[wire.Hash(block.Hash)] = slices.Clone(data)
	}
	return nil
}

func (m *member) follow(ctx context.Context, core *files.Core) {
	s := m.servers
	if subscriptions := core.Subscriptions(); len(subscriptions) == 0 {
		return
	} else if log, _ := folder.Log(s.meta.View(), &wire.LogRequest{Folder: folderID, After: subscriptions[0].Cursor}); subscriptions[0].Cursor == nil || log.NeedsSnapshot {
		if err := m.snapshot(core); err != nil {
			m.t.Errorf("%s: snapshot: %v", m.name, err)
		}
	}
	for next := 0; ; {
		s.mu.Lock()
		updates, changed := s.log[next:], s.changed
		s.mu.Unlock()
		for _, update := range updates {
			m.travel()
			if err := core.Learn(update.CloneVT()); err != nil && strings.Contains(err.Error(), "another history") {
				m.follow(ctx, core)
				return
			} else if errors.Is(err, errOffline) { // A sparse folder had a question to ask.
				return
			} else if err != nil {
				m.t.Errorf("%s: learn: %v", m.name, err)
			}
		}
		next += len(updates)
		select {
		case <-changed:
			time.Sleep(time.Millisecond)
		case <-ctx.Done():
			return
		}
	}
}

func (m *member) snapshot(core *files.Core) error {
	m.paging.Store(true)
	defer m.paging.Store(false)
	return core.LearnSnapshot(folderID, func(page []byte) (*wire.SnapshotReply, error) {
		if m.emptyPages > 0 {
			m.emptyPages--
			time.Sleep(10 * time.Second)
			return &wire.SnapshotReply{NextPage: []byte("first")}, nil
		} else if string(page) == "first" {
			page = nil
		}
		m.travel()
		defer m.travel()
		return folder.Snapshot(m.servers.meta.View(), &wire.SnapshotRequest{Folder: folderID, Page: page})
	})
}

var errOffline = rpc.Errorf(rpc.Unavailable, "offline")

func (m *member) Block(ctx context.Context, request *wire.GetBlockRequest) (*wire.Block, error) {
	if !m.online.Load() && fetch.IsPatient(ctx) && m.outage != nil {
		<-m.outage
	}
	if !m.travel() {
		return nil, errOffline
	}
	if m.beforeFetch != nil {
		if m.beforeFetch(wire.Hash(request.Hash)); !m.online.Load() {
			return nil, errOffline
		}
	}
	m.servers.mu.Lock()
	defer m.servers.mu.Unlock()
	data := m.servers.blocks[wire.Hash(request.Hash)]
	if data == nil {
		return nil, rpc.Errorf(rpc.NotFound, "no such block")
	}
	m.fetched.Add(int64(len(data)))
	return &wire.Block{Hash: request.Hash, Data: append([]byte(nil), data...)}, nil
}

func (m *member) Heads(_ context.Context, request *wire.HeadsRequest) (*wire.HeadsReply, error) {
	if !m.online.Load() {
		return nil, errOffline
	}
	defer m.travel()
	reply, err := folder.Heads(m.servers.meta.View(), request)
	if err == nil && !request.Reread && len(request.Blocks) > 0 {
		if reply.Lacking = request.Blocks; request.Folders[0] == folderID { // The rig's one store of blocks stands for that folder's.
			reply.Lacking = m.servers.lacking(request.Blocks)
		}
	}
	return reply, err
}

func (m *member) History(_ context.Context, request *wire.HistoryRequest) (*wire.HistoryReply, error) {
	if !m.online.Load() && !m.paging.Load() {
		return nil, errOffline
	}
	m.questions.Add(1)
	defer m.travel()
	return folder.History(m.servers.meta.View(), request)
}

func (m *member) wait() {
	m.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	if err := m.Wait(ctx); err != nil {
		require.NoError(m.t, err, "%s: %+v\n%s", m.name, m.Status(), m.Behind())
	}
}

// settle waits on every member twice, so that each has seen what all the others sent.
func settle(members ...*member) {
	members[0].t.Helper()
	for range 2 {
		for _, m := range members {
			m.wait()
		}
	}
}

// TestMain has the compressor make its channels outside any one test's bubble.
func TestMain(m *testing.M) {
	data := make([]byte, 1<<16)
	_, _ = blockcodec.Decode(blockcodec.Encode(wire.Sum(data), data), nil)
	os.Exit(apart.Run(m))
}
