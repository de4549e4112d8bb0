package syncer

import (
	"context"
	"encoding/binary"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// slowServers collect blocks after a grace, read one again in a tenth of a second, and give a request 30 s.
// They remember nothing of a device, as after a gateway's restart.
type slowServers struct {
	grace, upload time.Duration // The second is for each block, one at a time.

	mu            sync.Mutex
	free          time.Time
	touched       map[wire.Hash]time.Time
	puts, rereads int
	admitted      int // The most blocks that one question was about.
}

func (g *slowServers) lock() (unlock func()) {
	g.mu.Lock()
	maps.DeleteFunc(g.touched, func(_ wire.Hash, at time.Time) bool { return time.Since(at) > g.grace })
	return g.mu.Unlock
}

func (g *slowServers) check(hashes []byte, reread bool) (missing []byte, err error) {
	unlock := g.lock()
	lacking := slices.DeleteFunc(wire.SplitHashes(hashes), func(hash wire.Hash) bool { return !g.touched[hash].IsZero() })
	reads := 0
	if reread {
		reads = len(hashes)/wire.HashSize - len(lacking)
	}
	g.rereads += reads
	unlock()
	if time.Sleep(min(time.Duration(reads), 300) * 100 * time.Millisecond); reads > 300 {
		return nil, rpc.Errorf(rpc.Unavailable, "context deadline exceeded")
	}
	return wire.JoinHashes(lacking), nil
}

func (g *slowServers) Missing(_ context.Context, request *wire.MissingRequest) (*wire.MissingReply, error) {
	unlock := g.lock()
	g.admitted = max(g.admitted, len(request.Lengths)+len(request.LaterLengths))
	unlock()
	missing, err := g.check(request.Hashes, true)
	return &wire.MissingReply{Hashes: missing}, err
}

func (g *slowServers) Keep(_ context.Context, request *wire.KeepRequest) error {
	defer g.lock()()
	for _, hash := range wire.SplitHashes(request.Hashes) {
		if !g.touched[hash].IsZero() {
			g.touched[hash] = time.Now()
		}
	}
	return nil
}

func (g *slowServers) Put(_ context.Context, request *wire.PutBlockRequest) error {
	unlock := g.lock()
	wait := max(time.Until(g.free), 0) + g.upload
	g.free = time.Now().Add(wait)
	unlock()
	time.Sleep(wait)
	defer g.lock()()
	g.touched[wire.Hash(request.Blocks[0].Hash)] = time.Now()
	g.puts++
	return nil
}

func (g *slowServers) SendCommit(_ context.Context, request *wire.CommitRequest) (*wire.CommitReply, error) {
	reply := new(wire.CommitReply)
	for i, op := range request.Ops {
		missing, err := g.check(op.Content.Hashes, !slices.Contains(request.Uploaded, uint32(i)))
		if err != nil {
			return nil, err
		}
		reply.Missing = append(reply.Missing, missing...)
	}
	if len(reply.Missing) == 0 {
		reply.Outcomes = make([]*wire.Outcome, len(request.Ops))
	}
	return reply, nil
}

// filmer is an author whose blocks are quick to encode.
type filmer struct {
	*author
	sender *Sender
}

func (f filmer) NextUpload(ctx context.Context) (*outbox.Upload, error) {
	upload, err := f.author.NextUpload(ctx)
	if err == nil {
		upload.Read = func(context.Context, outbox.Block) ([]byte, error) { return noise[:1], nil }
	}
	return upload, err
}

func startFilmer(t *testing.T, g *slowServers) filmer {
	f := filmer{&author{outbox: outbox.New[*creation]()}, NewSender(g, slog.New(slog.DiscardHandler))}
	f.queue, g.touched = f.outbox.AddFolder(&entry.Folder{Id: 1, Writer: true}), map[wire.Hash]time.Time{}
	go f.sender.Run(t.Context(), f)
	t.Cleanup(func() { time.Sleep(time.Hour) })
	return f
}

// film saves a file whose blocks follow from the reel.
func (f filmer) film(reel byte, blocks int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.saves++
	content := &wire.Content{Size: uint64(blocks) * wire.BlockSize}
	for i := range uint64(blocks) {
		hash := wire.Sum(binary.AppendUvarint([]byte{reel}, i))
		content.Hashes = append(content.Hashes, hash[:]...)
	}
	c := &creation{}
	c.Queued, c.Position = &entry.Queued{Op: &wire.Op{File: f.saves, Content: content}, Entry: f.saves, Blocks: entry.ChangedBlocks(nil, content)}, f.saves
	f.queue.Push(c)
	f.outbox.Offer(c)
}

func (f filmer) requireSentWithin(t *testing.T, limit time.Duration) {
	t.Helper()
	for end := time.Now().Add(limit); f.backlog() > 0 && time.Now().Before(end); {
		time.Sleep(time.Second)
	}
	require.Zero(t, f.backlog())
}

func TestACopyTooLargeForOneRequestIsReadAgainOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &slowServers{grace: time.Hour}
		f := startFilmer(t, g)
		for range 2 {
			f.film(1, 1000)
			f.requireSentWithin(t, 10*time.Minute)
		}
		require.Equal(t, []int{1000, 1000, 1000}, []int{g.puts, g.rereads, g.admitted})
	})
}

func TestAnUploadThatOutlastsTheGraceSendsEachBlockOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &slowServers{grace: time.Hour, upload: time.Minute}
		f := startFilmer(t, g)
		f.film(1, 200)
		f.film(2, 10) // It is up long before its turn.
		f.requireSentWithin(t, 8*time.Hour)
		require.Equal(t, 210, g.puts)
	})
}

func TestAnUploadAdaptsToAShortGrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &slowServers{grace: 8 * time.Second, upload: time.Second}
		f := startFilmer(t, g)
		f.film(1, 400)
		f.requireSentWithin(t, time.Hour)
	})
}

func TestAnUploadThatKeepsBeingLostIsAProblem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFilmer(t, &slowServers{grace: time.Second / 2, upload: time.Second})
		f.film(1, 20)
		time.Sleep(2 * time.Minute)
		problems := f.sender.problems.list([]entry.Subscription{{Folder: 1}})
		require.Len(t, problems, 1)
		require.Contains(t, problems[0].Message, errKeepsLosing.Error())
	})
}
