// Package outbox decides how queued ops leave a device: which share a commit, what goes
// inline with them, and which wait for an upload. It has no disk, network, clock or lock.
//
// A core keeps the ops and their bytes, and calls the Outbox under its own lock.
package outbox

import (
	"context"
	"slices"
	"sort"

	"vouch/internal/device/rules/deferral"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/order"
	"vouch/internal/wire"
)

// State is how far an op has got.
type State int

// The states. A core sets Unhashed, Parked, Failing and Gone itself.
const (
	Ready    State = iota
	Unhashed       // Its content has stand-ins for hashes.
	Parked         // It waits for an op in another folder.
	NeedsUpload
	Uploading
	Uploaded
	Sent
	Answered // Its effect has yet to come back in the folder's log.
	Failing  // Its bytes are on their way to quarantine.
	Gone
)

// Pending is a queued op. Only Queued outlives a restart: after one, every op is simply sent again.
type Pending struct {
	*entry.Queued
	Position uint64 // Orders its folder's queue.
	State    State
	Outcome  *wire.Outcome
	// The core sets these before Offer, if it knows.
	Whole  bool // None of its new blocks can go as a patch.
	Copied bool // Another folder has them, so none goes inline.
	Unique bool // No other file here has them, so the servers probably lack them.

	uploaded bool
	// confirmed says that an upload has had the servers write or read again each of its Blocks, except the lacking ones.
	confirmed bool
	lacking   []uint32
	losses    int                 // How often they have since lost some of them.
	taken     bool                // Some commit has had it.
	outIn     *wire.CommitRequest // The one whose reply it waits for.
	from      *origin
	weight    int64
}

// Op is a core's own type of op, which embeds a Pending.
type Op interface{ pending() *Pending }

func (p *Pending) pending() *Pending { return p }

// WithoutBytes has the op sent with nothing inline, as after an upload.
func (p *Pending) WithoutBytes() { p.State, p.uploaded = Uploaded, true }

// MayBeAmended reports whether the op can take a later change of its file's attributes, which would otherwise
// queue all of them again. It must set attributes, never have left since Push, and overtake no save or name by that.
func (p *Pending) MayBeAmended() bool {
	return p.State == Ready && !p.taken && p.Position > p.from.barrier
}

// IsUntried reports that no commit has had the op since the client started.
func (p *Pending) IsUntried() bool { return !p.taken && p.State < Sent }

// IsInLog reports whether the op has an outcome, and the log that the device has read holds its effect.
func (p *Pending) IsInLog() bool {
	cursor := p.from.folder.Cursor
	return p.State == Answered && cursor != nil && p.Outcome.Seq <= cursor.Seq
}

// Queue is one folder's ops, oldest first.
type Queue[O Op] struct {
	origin
	Ops   []O
	out   []*Commit[O] // Oldest first.
	large []O          // Those that are sure to need an upload, oldest first.
	// Waiting is the changes that are yet to be ops. No later op leaves before them.
	Waiting order.Waiting
	ties    order.Ties
	// Behind says that the folder may have rules which the device has yet to hear of. Nothing leaves while a new file is among the next ops.
	Behind bool
}

type origin struct {
	Held         bool // The servers may have lost what its ops follow.
	Deferral     deferral.State
	folder       *entry.Folder
	series       series
	unlimited    bool // Its last commit met no quota.
	weighsDoubts bool // Its shard has been seen to know what a mark is.
	fewer        int  // If not zero, the most ops in a commit: more did not fit.
	uploading    int
	weight       int64  // Of all its ops.
	reading      bool   // A commit is between Take and Send.
	barrier      uint64 // The position or turn of the last change that does more than set attributes.
}

// MaySend reports whether the servers are thought to take the folder's changes.
func (o *origin) MaySend() bool { return o.folder.Writer && !o.Held && !o.Deferral.Resting() }

// Bar hears of a save or a change of names, which no later change of attributes may overtake.
func (o *origin) Bar(turn uint64) { o.barrier = max(o.barrier, turn) }

// BarredSince reports whether one has come after a turn.
func (o *origin) BarredSince(turn uint64) bool { return o.barrier > turn }

// Push adds an op, after all whose positions are no greater. It is not looked at before Outbox.Offer.
func (q *Queue[O]) Push(o O) {
	p := o.pending()
	if p.from = &q.origin; p.Op.Verb != wire.Op_SET_ATTRIBUTES {
		q.Bar(p.Position)
	}
	p.weight = WeightOf(p.Op)
	q.weight += p.weight
	q.Ops = slices.Insert(q.Ops, sort.Search(len(q.Ops), func(i int) bool { return q.Ops[i].pending().Position > p.Position }), o)
	q.Changed(o)
}

// Changed must follow each change of an op's entry, verb or places.
func (q *Queue[O]) Changed(o O) {
	if q.Waiting.IsEmpty() {
		q.ties = order.Ties{}
	}
	q.ties.Note(placed(o))
}

func placed[O Op](o O) order.Placed {
	return order.Placed{Queued: o.pending().Queued, Position: o.pending().Position}
}

// PositionIn returns the position for an op whose change kept a turn, or reports that it must go last.
func (q *Queue[O]) PositionIn(turn uint64, op *entry.Queued) (uint64, bool) {
	q.ties.Trim(len(q.Ops))
	return order.Position(q.Ops, &q.ties, turn, op, placed)
}

// Front returns the ops that may have been sent.
func (q *Queue[O]) Front() []O { return q.Ops[:min(len(q.Ops), lookahead)] }

// Idle reports that no commit is out, and none could be without an upload.
func (q *Queue[O]) Idle() bool {
	return !q.reading && len(q.out) == 0 && len(q.ready(order.Waiting{}, false)) == 0
}

// Compact forgets the Gone ops among the first ones.
func (q *Queue[O]) Compact(first int) {
	first = min(first, len(q.Ops))
	kept := slices.DeleteFunc(q.Ops[:first], func(o O) bool {
		if o.pending().State == Gone {
			q.weight -= o.pending().weight
		}
		return o.pending().State == Gone
	})
	gone := first - len(kept)
	copy(q.Ops[gone:], kept)
	clear(q.Ops[:gone])
	if q.Ops = q.Ops[gone:]; len(q.Ops) == 0 {
		q.Ops, q.ties = nil, order.Ties{}
	}
}

// Outbox is all of a device's queues.
type Outbox[O Op] struct {
	// Each is raised when Take or TakeUpload may have something new.
	Sendable, Uploadable Signal

	queues    []*Queue[O]
	turn      int
	sent      map[*wire.CommitRequest]*Commit[O]
	followers int // Commits out behind another.
	uploads   []O
}

// New returns one with no folders.
func New[O Op]() *Outbox[O] {
	return &Outbox[O]{Sendable: NewSignal(), Uploadable: NewSignal(), sent: map[*wire.CommitRequest]*Commit[O]{}}
}

// AddFolder returns a new folder's queue. The core keeps folder up to date.
func (b *Outbox[O]) AddFolder(folder *entry.Folder) *Queue[O] {
	q := &Queue[O]{origin: origin{folder: folder}}
	b.queues = append(b.queues, q)
	return q
}

// Offer has a pushed op sent, unless the log has answered it meanwhile.
func (b *Outbox[O]) Offer(o O) {
	p := o.pending()
	if p.State == Unhashed && p.Outcome != nil {
		p.State = Answered
		return
	}
	if p.State = Ready; len(p.Blocks) > maxInlineBlocks || p.Copied {
		b.NeedUpload(o)
		return
	}
	if p.Whole && p.newBytes() > wire.MaxInlineBlockBytes {
		q := b.queues[slices.IndexFunc(b.queues, func(q *Queue[O]) bool { return &q.origin == p.from })]
		q.large = append(q.large, o)
		b.Uploadable.Raise()
	}
	if p.from.mayTake() { // Waking a thread costs the writer more than queuing the op does.
		b.Sendable.Raise()
	}
}

// AskAgain doubts a folder's answers, which may come from a history that is gone.
func (b *Outbox[O]) AskAgain(q *Queue[O]) {
	for _, o := range q.Ops {
		if p := o.pending(); p.State == Answered {
			p.State = Ready
			b.Sendable.Raise()
		} else if p.State == Unhashed {
			p.Outcome = nil
		}
	}
}

// RetryDeferred has every resting folder ask again. It notes in those that are braked what has waited.
func (b *Outbox[O]) RetryDeferred() {
	for _, q := range b.queues {
		if last := len(q.Ops) - 1; last >= 0 && q.Deferral.AwaitsApproval() {
			q.folder.Stopped = q.Ops[last].pending().Position
		}
		q.Deferral.Retry()
	}
	b.Sendable.Raise()
	b.Uploadable.Raise()
}

// Signal wakes one goroutine, now or when it next listens.
type Signal chan struct{}

// NewSignal returns one that is not raised.
func NewSignal() Signal { return make(Signal, 1) }

// Raise never waits, and needs no lock.
func (s Signal) Raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Await returns once the signal is raised, or with ctx's error.
func (s Signal) Await(ctx context.Context) error {
	select {
	case <-s:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
