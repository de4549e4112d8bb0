package syncer

import (
	"time"

	"vouch/internal/wire"
)

// A commit costs the servers and every member many times what one more save in it does. So a long burst of small saves shares its commits.
const (
	burstCommits = 8
	burstGap     = 10 * time.Millisecond
	// A commit of so much has repaid its cost, and more may be waiting.
	filledBytes, filledOps = 128 << 10, wire.MaxCommitOps / 4
)

// pace counts the commits that have followed one another closely.
type pace int

// restAfter takes a commit, and how long the sender had waited for it.
func (p *pace) restAfter(request *wire.CommitRequest, waited time.Duration) time.Duration {
	if *p++; waited > burstGap/2 {
		*p = 0
	}
	if *p < burstCommits || len(request.Ops) >= filledOps || wire.DataBytes(request.Blocks...) >= filledBytes {
		return 0
	}
	return burstGap
}
