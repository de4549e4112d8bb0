// Package keeper keeps a shard's blocks and restore points in the vault, and recalls those that the servers have lost.
//
// It is safe without clocks, however many keepers a shard has and however long any is paused:
//
//  1. A keeper begins a term, and names its objects by it. The shard takes its commands only in that term.
//  2. It reads what to upload only after that, so nothing that was purged before the term began is uploaded in it.
//  3. An audit begins with a term. So whatever was being uploaded is by then shelved, or a stray for good.
//  4. It deletes only what the shard has retired, and no name is used twice.
//  5. Its commands carry the marks of what it has read, so they count only in that history.
package keeper

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"vouch/internal/blocks/blockclient"
	"vouch/internal/vault"
	"vouch/internal/vault/points"
	"vouch/internal/wire"
)

const (
	// Gather is how long a block waits: for others to share its object, and for its save to reach the members first.
	Gather     = 10 * time.Second
	auditEvery = 24 * time.Hour
	checkTime  = 20 * time.Second
)

var (
	// ErrFenced means that another keeper has begun a term.
	ErrFenced = errors.New("another server has taken over as keeper")
	// ErrOtherVault means that the shard has a vault, and not this one.
	ErrOtherVault = errors.New("its " + vault.KeyFile + " is that of another vault than the cluster's")
)

// Shards is the part of metaclient.Client that a keeper uses.
type Shards interface {
	QueryVault(context.Context, *wire.VaultQuery) (*wire.VaultPage, error)
	ChangeVault(context.Context, *wire.VaultCommand) (*wire.VaultState, error)
	VaultStates(context.Context) ([]*wire.VaultPage, error)
	points.Groups
}

// Config is what the keepers of one server share.
type Config struct {
	Vault  *vault.Vault
	Owner  func() vault.Owner
	Shards Shards
	Blocks interface {
		GetBlock(ctx context.Context, folder uint64, hash wire.Hash) (blockclient.Block, error)
		Put(ctx context.Context, folder, epoch uint64, blocks ...blockclient.Block) error
	}
	// Crowded, if set, reports that the servers are short of room.
	Crowded func() bool
	// Slots has room for each object that may be in memory. If it is nil, all is done in turn.
	Slots chan struct{}
	// GiveWay, if set, is called after each block is read, and may wait.
	GiveWay func(ctx context.Context, bytes int)
	// Page, if set, lowers the size of each page of work, and PageBytes that of a page of metadata.
	Page, PageBytes uint32
}

// Keeper is for one shard, and one goroutine.
type Keeper struct {
	Config
	Shard uint32
	// Trouble is why the work that can wait is waiting. It holds up no upload and no point.
	Trouble error

	term    *wire.VaultTerm
	serial  uint64
	objects uint64
	seen    []*wire.HistoryMark // In this step.

	follows  *points.Follower
	pointed  string // The point from which that goes on.
	cut      *cut
	putOffNs int64 // When a point last was.
	chief    *chief
	lookedNs int64
	restedNs int64 // When the work that can wait last had to.
}

// Step does a page of each kind of work that is due, and reports whether there may be more at once.
func (k *Keeper) Step(ctx context.Context) (more bool, err error) {
	k.seen = nil
	status, err := k.query(ctx, &wire.VaultQuery{})
	if err != nil || !status.State.Attached() || status.State.Adopting {
		return false, err
	}
	s := status.State
	if err := k.checkPlace(s); err != nil {
		return false, err
	} else if s.Audit == nil && s.NextAudit == nil && time.Duration(status.NowNs-s.AuditedNs).Abs() > auditEvery {
		_, err := k.Shards.ChangeVault(ctx, &wire.VaultCommand{Shard: k.Shard, Vault: s.Vault, Audit: &wire.VaultAudit{}})
		return true, err
	}
	due := k.due(status)
	begins := s.Audit == nil && s.NextAudit != nil || len(due) > 0 && (k.term == nil || !k.term.EqualVT(s.Term))
	if len(due) == 0 && !begins {
		return false, nil
	} else if err := k.check(ctx); err != nil {
		return false, err
	} else if begins {
		return true, k.begin(ctx)
	}
	for _, work := range due { // A store that is full must still have its deletions.
		advanced, failure := work(ctx)
		if more = more || advanced; failure != nil {
			err, k.cut = cmp.Or(err, failure), nil // It may not know of all that was shelved.
		}
	}
	if err != nil { // An upload that seemed to fail may be there, and is a stray only once its term has ended.
		k.term = nil
	}
	return more, err
}

type work func(context.Context) (advanced bool, _ error)

func (k *Keeper) due(status *wire.VaultPage) (due []work) {
	s := status.State
	// Blocks leave as they ripen, and so at the pace of their saves. A point's worth at once would hold up the next ones.
	queue := &wire.VaultQuery{Kind: wire.VaultQuery_QUEUE, DueNs: status.NowNs - int64(Gather)}
	hurried := s.Passed < s.Hurried || s.ChangedNs != 0 && s.Point.GetChanges() < s.HurriedChanges
	if hurried || status.OldestNs > status.NowNs {
		queue.DueNs = 0
	}
	waited := s.Passed < s.Hurried || s.Passed < s.Queued && ripe(status, status.OldestNs)
	oneObject := s.QueuedBytes <= wire.ObjectBytes && s.Queued-s.Passed <= wire.MaxObjectRecords
	copies := k.cut == nil && k.pointDue(status) || k.follows != nil && k.follows.Copying()
	if copies { // First, so that one upload serves both the queue and the cut.
		due = append(due, k.copyState(status))
	}
	if waited || copies || k.cut != nil {
		due = append(due, func(ctx context.Context) (bool, error) {
			if !waited && (k.cut == nil || !hurried && !oneObject) {
				return false, nil
			}
			return k.uploadPage(queue)(ctx)
		}, k.keepUp(status), k.publish)
	}
	if s.Walk != nil {
		due = append(due, k.uploadPage(&wire.VaultQuery{Kind: wire.VaultQuery_WALK}))
	}
	if s.ToEmpty > 0 {
		due = append(due, k.empty)
	}
	if s.Audit != nil {
		due = append(due, func(ctx context.Context) (bool, error) { return true, k.audit(ctx, s) })
	}
	due = append(due, k.dueInTurn(status)...)
	if status.Deletable {
		due = append(due, k.delete)
	}
	if k.lookDue(status) {
		due = append(due, k.join(status))
	}
	return due
}

// check soon gives up on a store that hangs, so that its server can say so.
func (c Config) check(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, checkTime)
	defer cancel()
	return c.Vault.Check(ctx, c.Owner())
}

// checkPlace keeps a server that has an earlier key from filling, or vouching for, a copy that is about to be deleted.
func (c Config) checkPlace(s *wire.VaultState) error {
	if s.Place != c.Vault.Place {
		return fmt.Errorf("the vault has moved to %s: copy its %s again", s.Place, vault.KeyFile)
	}
	return nil
}

func (k *Keeper) begin(ctx context.Context) error {
	salt := k.Vault.NewSalt()
	state, err := k.Shards.ChangeVault(ctx, &wire.VaultCommand{Shard: k.Shard, Vault: k.Vault.ID(), Begin: salt})
	if k.term, k.cut, k.chief = nil, nil, nil; err == nil && bytes.Equal(state.GetTerm().GetSalt(), salt) {
		k.term, k.serial, k.objects = state.Term, 0, 0
	}
	return err
}

func (k *Keeper) query(ctx context.Context, q *wire.VaultQuery) (*wire.VaultPage, error) {
	if q.Shard = k.Shard; k.Page != 0 {
		q.Limit = k.Page
	}
	page, err := k.ask(ctx, q)
	if err == nil {
		k.seen = append(k.seen, page.Mark)
	}
	return page, err
}

func (c Config) ask(ctx context.Context, q *wire.VaultQuery) (*wire.VaultPage, error) {
	page, err := c.Shards.QueryVault(ctx, q)
	if err == nil && page.State.Attached() && !bytes.Equal(page.State.Vault, c.Vault.ID()) {
		return nil, ErrOtherVault
	}
	return page, err
}

// tell gives one of the term's commands.
func (k *Keeper) tell(ctx context.Context, command *wire.VaultCommand) error {
	_, err := k.told(ctx, command)
	return err
}

func (k *Keeper) told(ctx context.Context, command *wire.VaultCommand) (*wire.VaultState, error) {
	k.serial++
	command.Shard, command.Vault, command.Term, command.Serial, command.Seen = k.Shard, k.Vault.ID(), k.term, k.serial, k.seen
	state, err := k.Shards.ChangeVault(ctx, command)
	if err == nil && !k.term.EqualVT(state.GetTerm()) {
		return nil, ErrFenced
	}
	return state, err
}

func (k *Keeper) delete(ctx context.Context) (bool, error) {
	page, err := k.query(ctx, &wire.VaultQuery{Kind: wire.VaultQuery_RETIRED, Limit: wire.MaxObjectRecords})
	if err != nil {
		return false, err
	}
	if err := each(k.Slots, len(page.Objects), func(i int) error {
		return k.Vault.Bucket.Delete(ctx, vault.ObjectName(k.Shard, page.Objects[i].Id))
	}); err != nil {
		return false, err
	}
	return true, k.tell(ctx, &wire.VaultCommand{Deleted: page.State.GetDeleted() + uint64(len(page.Objects))})
}
