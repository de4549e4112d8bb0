package folder

import (
	"strings"

	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// Plan is a rewind's ops in their order, without the revisions that they are made of. It is safe for concurrent use.
type Plan struct {
	folder     uint64
	seed       wire.ID
	deviceSeen bool
	now, then  prefixes
	left       []*change // Those without ops, which come first.
	ops        []plannedOp
	ends       []int // Where each page does, counting through left and then ops.
}

type plannedOp struct {
	*change
	surroundings    uint64
	parent          uint32 // The number of its file's op before it, or zero.
	verb            uint8
	aside, endsStep bool
}

// Size is what the plan's memory goes by.
func (p *Plan) Size() int { return len(p.left) + len(p.ops) }

// Pages is at least one.
func (p *Plan) Pages() int { return len(p.ends) }

func (p *Plan) cut() {
	bytes := 0
	for i := range p.Size() {
		op := plannedOp{endsStep: true}
		if i < len(p.left) {
			op.change = p.left[i]
		} else {
			op = p.ops[i-len(p.left)]
		}
		bytes += int(op.bulk) + len(p.now[op.at.directory]) + len(p.then[op.to.directory]) + len(op.to.name) + len(op.left())
		if op.endsStep && bytes >= pageBytes && i+1 < p.Size() {
			p.ends, bytes = append(p.ends, i+1), 0
		}
	}
	p.ends = append(p.ends, p.Size())
}

func (p *Plan) pathOf(c *change) string {
	if wanted(c) {
		return p.then[c.to.directory] + c.to.name
	}
	return p.now[c.at.directory] + c.at.name
}

// Page makes the steps of one page, from any later state of the shard.
func (p *Plan) Page(r kv.Reader, n int) (_ *wire.RewindReply, err error) {
	defer kv.Catch(&err)
	reply, from, to := &wire.RewindReply{DeviceSeen: p.deviceSeen}, 0, p.ends[n]
	if n > 0 {
		from = p.ends[n-1]
	}
	for ; from < min(to, len(p.left)); from++ {
		step := p.stepOf(p.left[from])
		step.Summary, step.Spared = "leave", p.left[from].file
		reply.Steps = append(reply.Steps, step)
	}
	var ops []*wire.Op
	var summary []string
	revisions := recentRevisions{view: view{r, p.folder}}
	for i := from - len(p.left); i >= 0 && i < to-len(p.left); i++ {
		planned := p.ops[i]
		if ops = append(ops, p.fill(planned, uint64(i+1), revisions.at)); !planned.aside {
			summary = append(summary, p.summary(planned))
		}
		if planned.endsStep {
			step := p.stepOf(planned.change)
			step.Ops, step.Summary, ops, summary = ops, strings.Join(summary, ", "), nil, summary[:0]
			reply.Steps = append(reply.Steps, step)
		}
	}
	return reply, nil
}

func (p *Plan) stepOf(c *change) *wire.RewindStep {
	step := &wire.RewindStep{Path: []byte(p.pathOf(c)), Left: c.left(), Tainted: c.has(isTainted)}
	if step.Tainted {
		step.Spared = c.file
	}
	return step
}

func (p *Plan) summary(op plannedOp) string {
	switch wire.Op_Verb(op.verb) {
	case wire.Op_DELETE:
		return "delete"
	case wire.Op_MOVE:
		return "move back from " + p.now[op.at.directory] + op.at.name
	case wire.Op_SET_ATTRIBUTES:
		return "restore attributes"
	default:
		return "restore"
	}
}

func (p *Plan) opID(number uint64) []byte { return derive(p.seed[:], number)[:wire.IDSize] }

func (p *Plan) fill(planned plannedOp, number uint64, revisionAt func(seq uint64) *wire.Revision) *wire.Op {
	op := &wire.Op{Id: p.opID(number), Verb: wire.Op_Verb(planned.verb), File: planned.file, Origin: planned.origin(), Surroundings: planned.surroundings}
	to := revisionAt(planned.seq)
	if planned.parent != 0 {
		op.Parent = p.opID(uint64(planned.parent))
	} else if op.Verb != wire.Op_CREATE {
		op.Parent = to.Id
	}
	if planned.aside {
		to, op.Origin = successor(to), &wire.Origin{Place: planned.seq}
		to.Place = p.aside(planned.change).place()
	} else if op.Verb != wire.Op_DELETE {
		to = planned.want(revisionAt)
	}
	if op.Kind, op.Place, op.Attributes = to.Kind, to.Place, to.Attributes; op.Verb == wire.Op_WRITE {
		op.Content = to.Content
	}
	return op
}

// recentRevisions reads a step's revisions once, though its ops and their aspects each ask.
type recentRevisions struct {
	view
	last [2]*wire.Revision
}

func (r *recentRevisions) at(seq uint64) *wire.Revision {
	for _, revision := range r.last {
		if revision.GetSeq() == seq {
			return revision
		}
	}
	revision := kv.Load[wire.LogEntry](r, r.logKey(seq)).GetRevision()
	if revision == nil || revision.Purge != nil {
		kv.Fail("%w", rpc.Errorf(rpc.NotFound, "a revision has expired or been purged since the rewind was planned: start it again"))
	}
	r.last = [2]*wire.Revision{revision, r.last[0]}
	return revision
}
