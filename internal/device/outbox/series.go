package outbox

import (
	"math/rand/v2"

	"vouch/internal/wire"
)

const (
	// shortCommitBytes keeps a commit on the main connection, and its update inline.
	shortCommitBytes = 256 << 10
	// A series may have one full commit's bytes out at first, and as many more as have been answered, up to this.
	// So a slow link gets no longer a queue than one commit would give it.
	maxBytesOut = 8 << 20
	// maxFollowers is for all folders together, and is well within a gateway's limit for one device.
	maxFollowers = 2 * wire.MaxCommitsOut
)

// series is what a folder has out. It begins with a commit that follows none, and ends when all are answered.
type series struct {
	ordered bool // The gateway keeps commits in order, as far as its last answer tells.

	id                      uint64
	sent, commitsOut        int
	opsOut                  int
	bytesOut, bytesAnswered int
	broken                  bool // Some commit is to be sent again, so no more leave.
	failed                  bool // All before that one are settled.
}

// hasRoom reports whether another commit may leave.
func (s *series) hasRoom() bool {
	return s.commitsOut == 0 ||
		s.ordered && !s.broken && s.commitsOut < wire.MaxCommitsOut && s.bytesOut < min(maxCommitBytes+s.bytesAnswered, maxBytesOut)
}

func (s *series) add(request *wire.CommitRequest) {
	if s.commitsOut == 0 {
		*s = series{ordered: s.ordered, id: rand.Uint64() | 1}
	}
	request.Series, request.Number = s.id, uint32(s.sent)
	s.sent, s.commitsOut, s.opsOut, s.bytesOut = s.sent+1, s.commitsOut+1, s.opsOut+len(request.Ops), s.bytesOut+wire.DataBytes(request.Blocks...)
}

func (s *series) remove(request *wire.CommitRequest) {
	bytes := wire.DataBytes(request.Blocks...)
	s.commitsOut, s.opsOut, s.bytesOut, s.bytesAnswered = s.commitsOut-1, s.opsOut-len(request.Ops), s.bytesOut-bytes, s.bytesAnswered+bytes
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
