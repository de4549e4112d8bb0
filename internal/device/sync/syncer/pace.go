package syncer

import (
	"time"

	"vouch/internal/wire"
)

// A commit costs the servers and every member many times what one more save in it does. So a long burst of small saves shares its commits.
const (
	burstCommits = 8
	// The gap between them grows by a quarter, for as long as each takes just the saves of the last gap. A backlog gains nothing by waiting.
	leastGap, mostGap = 10 * time.Millisecond, 50 * time.Millisecond
	// A commit of so much has repaid its cost, and more may be waiting.
	filledBytes, filledOps = 128 << 10, wire.MaxCommitOps / 4
)

// pace counts the commits that have followed one another closely.
type pace struct {
	commits int
	gap     time.Duration
	savedNs int64 // Of the last op.
}

// restAfter takes a commit, and how long the sender had waited for it.
func (p *pace) restAfter(request *wire.CommitRequest, waited time.Duration) time.Duration {
	if p.commits++; waited > leastGap/2 {
		*p = pace{}
	}
	before := p.savedNs
	for _, op := range request.Ops {
		p.savedNs = op.SavedNs
	}
	if p.commits < burstCommits || len(request.Ops) >= filledOps || wire.DataBytes(request.Blocks...) >= filledBytes {
		return 0
	}
	if span := time.Duration(p.savedNs - before); span > p.gap/2 && span < 2*p.gap {
		p.gap = min(p.gap+p.gap/4, mostGap)
	} else {
		p.gap = leastGap
	}
	return p.gap
}
