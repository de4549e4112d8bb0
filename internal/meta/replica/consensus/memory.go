package consensus

import (
	"maps"

	"vouch/internal/wire"
)

// A server whose disk fails while it runs loses its log, but still knows its term and where the log ended.
// That is all that the gate asks of a voter. So a group goes on although most disks were lost, if the logs
// that are left reach as far as the lost ones did.

// Memory is for the replica that takes this one's place in the same process. It is nil unless this one
// is known to have lost nothing. Discard the replica afterwards.
func (r *Replica) Memory() *wire.RaftReport {
	if report := r.report(0); r.raft != nil && r.floor == (Position{}) && !report.Lost {
		return report
	}
	return nil
}

// recalling clears a finding's lost disks, if what their servers remember shows that nothing went with them.
func (f finding) recalling(self string, reports map[string]*wire.RaftReport, others []string) finding {
	if f.lost == nil {
		return f
	}
	recalled := maps.Clone(reports)
	for name, report := range reports {
		if f.lostBy(report) && report.Before != nil {
			recalled[name] = report.Before
		}
	}
	if was := weigh(self, recalled, others); was.conclusive() && was.members.EqualVT(f.members) && !f.floor.Before(was.floor) {
		f.lost, f.term = nil, max(f.term, was.term)
	}
	return f
}
