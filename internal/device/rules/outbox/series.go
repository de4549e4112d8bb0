package outbox

import (
	"math/rand/v2"

	"vouch/internal/wire"
)

const (
	// shortCommitBytes keeps a commit on the main connection, and its update inline.
	shortCommitBytes = 256 << 10
	// A folder may have out one full commit's bytes, or twice what its link has promptly carried together, up to this.
	maxBytesOut = 16 << 20
	// maxFollowers is for all folders together, and is well within a gateway's limit for one device.
	maxFollowers = 2 * wire.MaxCommitsOut
	// fullCommitOps repay a turn, however little content they have.
	fullCommitOps = 64
)

// series is what a folder has out. It begins with a commit that follows none, and ends when all are answered.
type series struct {
	ordered bool // The last answer allowed more commits out, and the link had carried its commit promptly.
	busy    bool // It said that the folder's commits wait for their turns.
	carried int  // The most bytes that were out when a commit left that was then answered so.

	id               uint64
	sent, commitsOut int
	opsOut           int
	bytesOut         int
	broken           bool // Some commit is to be sent again, so no more leave.
	failed           bool // All before that one are settled.
}

// hasRoom reports whether another commit may leave.
func (s *series) hasRoom() bool {
	return s.commitsOut == 0 ||
		s.ordered && !s.broken && s.commitsOut < wire.MaxCommitsOut && s.bytesOut < min(max(maxCommitBytes, 2*s.carried), maxBytesOut)
}

// keepsBack reports a short commit that would wait in line behind another. It gathers more saves here instead.
func (s *series) keepsBack(ops int, isCut bool) bool {
	return s.busy && s.commitsOut > 0 && !isCut && ops < fullCommitOps
}

func (s *series) add(request *wire.CommitRequest) {
	if s.commitsOut == 0 {
		*s = series{ordered: s.ordered, busy: s.busy, carried: s.carried, id: rand.Uint64() | 1}
	}
	request.Series, request.Number = s.id, uint32(s.sent)
	s.sent, s.commitsOut, s.opsOut, s.bytesOut = s.sent+1, s.commitsOut+1, s.opsOut+len(request.Ops), s.bytesOut+wire.DataBytes(request.Blocks...)
}

func (s *series) remove(request *wire.CommitRequest) {
	s.commitsOut, s.bytesOut = s.commitsOut-1, s.bytesOut-wire.DataBytes(request.Blocks...)
}

// hear takes the reply to a commit that left with so many bytes out, its own included.
func (s *series) hear(reply *wire.CommitReply, bytesOut int) {
	if len(reply.GetOutcomes()) == 0 && len(reply.GetMissing()) == 0 {
		if !reply.GetStored() { // Its bytes were wasted, perhaps on a gateway that is overloaded.
			s.carried = 0
		}
		return
	}
	if s.ordered, s.busy, s.carried = reply.Ordered, reply.Busy, max(s.carried, bytesOut); !s.ordered {
		s.carried = 0
	}
}

// mayTake leaves a folder that has been refused with one commit, since each is sent again with its content.
func (o *origin) mayTake() bool {
	return !o.reading && o.series.hasRoom() && (o.series.commitsOut == 0 || o.Deferral.Last() == nil)
}

// unsent returns the ops from the first that is neither out nor answered. It returns none
// while an op behind that one is out: the core has changed the queue, so the series must end.
func (q *Queue[O]) unsent() []O {
	out := 0
	for i, o := range q.Front() {
		if state := o.pending().State; state == Sent {
			out++
		} else if state != Answered {
			if out != q.series.opsOut {
				return nil
			}
			return q.Front()[i:]
		}
	}
	return nil
}
