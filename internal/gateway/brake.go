package gateway

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"vouch/internal/brake"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const keptLooks = 1 << 16

// looks remembers what the blocks that this gateway stored look like, until their commits come.
// Full blocks have their own list, since a large file's commit comes long after its first block.
type looks struct {
	short, full *lru.Cache[wire.Hash, brake.Look]
}

func newLooks() looks {
	short, _ := lru.New[wire.Hash, brake.Look](keptLooks) // Fails only on a size below one.
	full, _ := lru.New[wire.Hash, brake.Look](keptLooks)
	return looks{short, full}
}

func (l looks) list(size uint64) *lru.Cache[wire.Hash, brake.Look] {
	if size >= wire.BlockSize {
		return l.full
	}
	return l.short
}

func (l looks) note(hash wire.Hash, data []byte) {
	l.list(uint64(len(data))).Add(hash, brake.LookAt(data))
}

func (l looks) of(ops []*wire.Op) []uint64 {
	found := make([]uint64, len(ops))
	for i, op := range ops {
		if content := op.GetContent(); len(content.GetHashes()) >= wire.HashSize {
			look, _ := l.list(content.Size).Get(content.BlockHash(0))
			found[i] = uint64(look)
		}
	}
	return found
}

// brakes carries what a device has used of its thresholds from one folder to another, which
// may be in another shard. Each shard's own count holds whatever becomes of this.
type brakes struct {
	once sync.Once
	turn chan struct{}

	mu      sync.Mutex
	used    map[uint64]*wire.Brake
	changes uint64  // Of the device's access, which changes with each decision on a stop.
	harmed  bool    // Some commit here has counted.
	recall  *recall // The latest.
}

// doubtful reports a commit that could do much harm.
func doubtful(commit *wire.ShardCommit) bool {
	ops := 0
	for i, op := range commit.Ops {
		if kind := brake.Look(commit.Looks[i]).Kind(); op.GetVerb() == wire.Op_DELETE || op.GetVerb() == wire.Op_WRITE || kind == brake.Noise {
			ops++
		}
	}
	return ops >= brake.TurnOps
}

// takeTurn keeps commits that are under way together from each finding the whole threshold free.
func (b *brakes) takeTurn(commit *wire.ShardCommit) (done func()) {
	if doubtful(commit) {
		b.once.Do(func() { b.turn = make(chan struct{}, 1) })
		select {
		case b.turn <- struct{}{}:
			return func() { <-b.turn }
		case <-time.After(brake.TurnPatience):
		}
	}
	return func() {}
}

// elsewhere also takes the device's word for folders that other gateways serve.
func (b *brakes) elsewhere(folder, changes uint64, nowNs int64, told map[uint64]int64) (used int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.keepTo(changes)
	for id, other := range b.used {
		if id != folder {
			used += max(brake.Used(other, nowNs), min(told[id], brake.Whole))
		}
	}
	for id, other := range told {
		if id != folder && b.used[id] == nil {
			used += min(max(other, 0), brake.Whole)
		}
	}
	return used
}

func (b *brakes) keepTo(changes uint64) {
	if b.changes != changes {
		b.used, b.changes = nil, changes
	}
}

func (b *brakes) note(folder uint64, used, nowNs int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.used == nil {
		b.used = map[uint64]*wire.Brake{}
	}
	b.used[folder], b.harmed = &wire.Brake{Used: used, LastNs: nowNs}, b.harmed || used > 0
}

// propose adds to a commit what the brake needs, and gives it to the shard.
func (s *Server) propose(ctx context.Context, d *device, used map[uint64]int64, commit *wire.ShardCommit) (*wire.ShardCommitReply, error) {
	commit.Looks = s.cache.looks.of(commit.Ops)
	if r := s.recallHarm(d, doubtful(commit)); r != nil {
		<-r.patient
	}
	defer d.brakes.takeTurn(commit)()
	now := s.cfg.Clock().UnixNano()
	commit.BrakeUsed = d.brakes.elsewhere(commit.Folder, d.changes.Load(), now, used)
	reply, err := s.meta.Commit(ctx, commit)
	if counted := reply.GetBrake(); brake.Stopped(counted) {
		d.brakes.note(commit.Folder, brake.Whole, now)
		action := fmt.Sprintf("stop device %s in %q for %s, after %d got through", d.peer.Name, d.folderName(commit.Folder), brake.Deed(counted), brake.Through(counted))
		s.audit(ctx, "", action)
	} else if counted != nil {
		d.brakes.note(commit.Folder, counted.Used, now)
	}
	return reply, err
}

// voidTicket passes on a commit's failure. A refusal that its person may answer with a discard is told only once no earlier copy can be taken.
func (s *Server) voidTicket(ctx context.Context, d *device, request *wire.CommitRequest, failure error) error {
	if why := wire.DeferralIn(failure); why == nil || why.Reason == wire.Frozen || request.Ticket == nil {
		return failure
	}
	_, err := s.meta.Brake(ctx, &wire.BrakeRequest{Folder: request.Folder, Device: d.peer.Name, VoidTicket: true})
	return cmp.Or(err, failure)
}

func (d *device) folderName(id uint64) string {
	grants := d.access.Load().grants
	if i := slices.IndexFunc(grants, func(g *wire.Grant) bool { return g.Folder.Id == id }); i >= 0 {
		return grants[i].Folder.Name
	}
	return fmt.Sprint(id)
}

// audit outlasts a device that hangs up. If it is about a decision, every gateway forgets what it knew of that device's brakes.
func (s *Server) audit(ctx context.Context, decided, action string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lease)
	defer cancel()
	if err := s.meta.NoteAbout(ctx, decided, action); err != nil {
		s.log.Error("cannot write to the audit log", "action", action, "error", err)
	}
}

// decideBrake takes the word of a stopped device's person. A frozen one may only discard.
func (s *Server) decideBrake(ctx context.Context, c *session, request *wire.BrakeRequest) (*wire.BrakeReply, error) {
	deed := map[wire.BrakeRequest_Verb]string{wire.BrakeRequest_APPROVE: "approves", wire.BrakeRequest_DISCARDED: "has discarded"}[request.Verb]
	if deed == "" && request.Verb != wire.BrakeRequest_ASK {
		return nil, rpc.Errorf(rpc.Denied, "only an administrator may do that")
	}
	d := c.device
	if request.Verb == wire.BrakeRequest_APPROVE {
		if err := s.permits(d, request.Folder, wire.Permission_WRITE); err != nil {
			return nil, err
		}
	}
	if len(request.Withdrawn) > 0 {
		if err := s.permits(d, request.Folder, wire.Permission_READ); err != nil {
			return nil, err
		}
	}
	reply, err := s.meta.Brake(ctx, &wire.BrakeRequest{
		Folder: request.Folder, Verb: request.Verb, Device: d.peer.Name, StopNs: request.StopNs, ApprovedNs: request.ApprovedNs, Withdrawn: request.Withdrawn,
	})
	if deed != "" && reply.GetStop() != nil {
		d.brakes.note(request.Folder, 0, 0)
		s.audit(ctx, d.peer.Name, fmt.Sprintf("device %s %s its braked changes in %q", d.peer.Name, deed, d.folderName(request.Folder)))
	}
	// The stop is over if this is the request's second try.
	if began := cmp.Or(reply.GetStop().GetBeganNs(), request.BeganNs); err == nil && request.Verb == wire.BrakeRequest_DISCARDED && began != 0 {
		s.implicate(ctx, d, &wire.Brake{Folder: request.Folder, Device: d.peer.Name, BeganNs: began}, reply)
	}
	return reply, err
}

// implicatePatience keeps a shard that is down from holding up a discard in another.
const implicatePatience = 3 * time.Second

// implicate outlasts a device that hangs up, since its stop is over by then.
func (s *Server) implicate(ctx context.Context, d *device, stop *wire.Brake, reply *wire.BrakeReply) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), implicatePatience)
	defer cancel()
	var folders []*wire.Folder
	for _, grant := range d.access.Load().grants {
		folders = append(folders, grant.Folder)
	}
	damage, err := s.meta.Implicate(ctx, stop, folders)
	reply.Damage, reply.DamageUnknown = damage, err != nil
}
