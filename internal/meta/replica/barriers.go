package replica

// barriers are the reads that wait to know that this server still leads. An entry that is proposed after one came, and
// then applied, proves that for nothing. The others share a round of beats.
type barriers struct {
	queued, riding, asking, confirmed []*request
	round, term                       uint64
}

// keepTo starts again whatever began under another leadership.
func (b *barriers) keepTo(term uint64, leads bool) {
	if term != b.term || !leads {
		b.dismount()
		b.queued, b.asking, b.term = append(b.queued, b.asking...), nil, term
	}
}

// ride has those that are queued pass with the entry that has just been proposed.
func (b *barriers) ride(index uint64) {
	b.riding, b.queued = append(b.riding, placed(b.queued, index)...), nil
}

func (b *barriers) dismount() { b.queued, b.riding = append(b.queued, b.riding...), nil }

// ask reports whether it has begun a round.
func (b *barriers) ask() bool {
	if b.queued == nil || b.asking != nil {
		return false
	}
	b.asking, b.queued, b.round = b.queued, nil, b.round+1
	return true
}

func (b *barriers) confirm(round, index uint64) {
	if round == b.round {
		b.confirmed, b.asking = append(b.confirmed, placed(b.asking, index)...), nil
	}
}

// passed takes those that may read once so much is applied.
func (b *barriers) passed(applied uint64) []*request {
	return append(takeUpTo(&b.confirmed, applied), takeUpTo(&b.riding, applied)...)
}

func placed(requests []*request, index uint64) []*request {
	for _, q := range requests {
		q.at.Index = index
	}
	return requests
}
