package outbox

import (
	"context"
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/order"
	"vouch/internal/wire"
)

const (
	maxCommitBytes = 2 << 20
	// lookahead is how many ops may be answered before the log brings the first of them back.
	lookahead = 4 * wire.MaxCommitOps
)

// Commit is ops that leave together. After Outbox.Take it goes either to
// PutBack, or to ReadInline and then Send.
type Commit[O Op] struct {
	Queue *Queue[O]
	Ops   []O

	oldest   *Pending        // Of the unsent ops, when it was taken.
	contents []Content       // Of each op whose blocks may go inline.
	taken    []*entry.Queued // What those were then, since an op may be replaced while they are read.
	inline   []*wire.Block
	tooLarge []O

	request  *wire.CommitRequest
	reply    *wire.CommitReply
	bytesOut int // In its series, when it left.
	finished bool
}

// Take picks the next commit, or returns nil. Folders take turns.
// open returns an op's content, or nil if it is not all here.
func (b *Outbox[O]) Take(open func(O) Content) *Commit[O] {
	for range b.queues {
		b.turn = (b.turn + 1) % len(b.queues)
		q := b.queues[b.turn]
		if !q.mayTake() || !q.MaySend() || len(q.out) > 0 && b.followers >= maxFollowers {
			continue
		}
		ops := q.ready(q.Waiting, q.Behind)
		if len(ops) == 0 {
			continue
		}
		q.reading = true
		q.Deferral.Asking()
		b.Sendable.Raise()
		c := &Commit[O]{Queue: q, Ops: ops, oldest: q.unsent()[0].pending(), contents: make([]Content, len(ops)), taken: make([]*entry.Queued, len(ops))}
		for i, o := range ops {
			if o.pending().taken = true; o.pending().inlineBytes() > 0 {
				c.contents[i], c.taken[i] = open(o), &entry.Queued{Op: o.pending().Op, Blocks: o.pending().Blocks}
			}
		}
		return c
	}
	return nil
}

func (q *Queue[O]) ready(waiting order.Waiting, isBehind bool) []O {
	// What comes before a new file waits with it, or others would see a name's deletion apart from its successor.
	if isBehind && slices.ContainsFunc(q.unsent(), func(o O) bool { return o.pending().Op.Verb == wire.Op_CREATE }) {
		return nil
	}
	describe := func(o O) order.Candidate {
		p := o.pending()
		return order.Candidate{Queued: p.Queued, Answered: p.State == Answered, Ready: p.isReady() && !waiting.Blocks(p.Position), InlineBytes: p.inlineBytes()}
	}
	ops := order.Commit(q.unsent(), maxCommitBytes, describe)
	// The brake refuses a commit whole, so what was approved goes without what came later.
	approved := slices.IndexFunc(ops, func(o O) bool { return o.pending().Position > q.folder.Stopped })
	for _, most := range []int{q.fewer, approved} {
		if most <= 0 || most >= len(ops) {
			continue
		}
		if first := order.Commit(ops[:most], maxCommitBytes, describe); len(first) > 0 {
			ops = first
		}
	}
	if !q.series.ordered && !q.series.busy {
		return ops
	}
	short := order.Shorten(ops, shortCommitBytes, describe)
	if q.series.keepsBack(len(short), len(short) < len(ops)) {
		return nil
	}
	return short
}

func (p *Pending) isReady() bool { return p.State == Ready || p.State == Uploaded }

// PutBack gives up a commit whose content was not read.
func (b *Outbox[O]) PutBack(c *Commit[O]) {
	for _, content := range c.contents {
		if content != nil {
			content.Close()
		}
	}
	c.Queue.reading = false
}

// ReadInline reads what goes with the commit, and closes the contents. It runs without the core's lock.
func (c *Commit[O]) ReadInline(ctx context.Context) {
	for i, content := range c.contents {
		if content == nil {
			continue
		}
		blocks, fits := InlineBlocks(ctx, c.taken[i], content)
		content.Close()
		if c.inline = append(c.inline, blocks...); !fits {
			c.tooLarge = append(c.tooLarge, c.Ops[i])
		}
	}
	c.contents, c.taken = nil, nil
}

// Send returns the request, with its blocks uncompressed, for Finish to answer. If some op turns out
// to need an upload first, or an earlier one is to be sent again, it returns nil, and the commit is to be picked again.
func (b *Outbox[O]) Send(c *Commit[O]) *wire.CommitRequest {
	for _, o := range c.tooLarge {
		if o.pending().State == Ready {
			b.NeedUpload(o)
		}
	}
	q := c.Queue
	q.reading = false
	if next := q.unsent(); len(next) == 0 || next[0].pending() != c.oldest || !q.mayTake() ||
		slices.ContainsFunc(c.Ops, func(o O) bool { return !o.pending().isReady() }) {
		return nil
	}
	request := &wire.CommitRequest{Folder: q.folder.Id, Blocks: c.inline, Ticket: new(q.Deferral.Ticket())}
	for i, o := range c.Ops {
		p := o.pending()
		if p.State, p.outIn = Sent, request; p.confirmed && len(p.lacking) == 0 {
			request.Uploaded = append(request.Uploaded, uint32(i))
		}
		request.Ops = append(request.Ops, p.Op.CloneVT())
		for block := range wire.BlockCount(p.Op.Content.GetSize()) {
			if _, isNew := slices.BinarySearch(p.Blocks, uint32(block)); !isNew {
				hash := p.Op.Content.BlockHash(block)
				request.Inherited = append(request.Inherited, hash[:]...)
			}
		}
	}
	if q.series.add(request); request.Number > 0 {
		b.followers++
	}
	c.request, c.bytesOut, q.out, b.sent[request] = request, q.series.bytesOut, append(q.out, c), c
	return request
}

// Finish takes a reply, and reports whether any ops are now Answered. A folder's replies count in the order
// of its commits, and none behind one that failed.
func (b *Outbox[O]) Finish(request *wire.CommitRequest, reply *wire.CommitReply) (answered bool) {
	c := b.sent[request]
	if delete(b.sent, request); c == nil {
		return false
	}
	q := c.Queue
	c.reply, c.finished = reply, true
	if len(reply.GetOutcomes()) != len(c.Ops) {
		q.series.broken = true
	}
	if request.Number > 0 {
		b.followers--
	}
	for len(q.out) > 0 && q.out[0].finished {
		first := q.out[0]
		q.out = slices.Delete(q.out, 0, 1)
		q.series.remove(first.request)
		answered = b.settle(first) || answered
	}
	b.Sendable.Raise()
	return answered
}

// settle has a commit's ops answered, or else offered again: at once, or after an upload if blocks of theirs are missing.
func (b *Outbox[O]) settle(c *Commit[O]) (answered bool) {
	q, reply := c.Queue, c.reply
	q.series.hear(reply, c.bytesOut)
	if q.series.failed = q.series.failed || len(reply.GetOutcomes()) != len(c.Ops); !q.series.failed {
		q.Deferral.Accepted()
		q.unlimited, q.fewer = reply.Unlimited, 0
		if len(q.large) > 0 {
			b.Uploadable.Raise()
		}
		for i, o := range c.Ops {
			q.weighsDoubts = q.weighsDoubts || reply.Outcomes[i].GetWeighedDoubt()
			if p := o.pending(); p.outIn == c.request {
				p.comeBack()
				p.State, p.Outcome = Answered, reply.Outcomes[i]
			}
		}
		return true
	}
	if reply == nil && c.request.Number == 0 {
		q.tryFewer(c.Ops)
	} else if reply.GetTicket() != 0 {
		q.Deferral.Invited(reply.Ticket)
		b.Uploadable.Raise()
	}
	missing := map[wire.Hash]bool{}
	for _, hash := range wire.SplitHashes(reply.GetMissing()) {
		missing[hash] = true
	}
	for _, o := range c.Ops {
		p := o.pending()
		if p.outIn != c.request {
			continue
		}
		p.comeBack()
		var blocks []uint32
		for block := range wire.BlockCount(p.Op.Content.GetSize()) {
			if missing[p.Op.Content.BlockHash(block)] {
				blocks = append(blocks, uint32(block))
			}
		}
		if p.State = Ready; len(blocks) > 0 {
			p.lack(blocks)
			b.NeedUpload(o)
		} else if p.uploaded || reply.GetStored() {
			p.WithoutBytes()
		}
	}
	return false
}
