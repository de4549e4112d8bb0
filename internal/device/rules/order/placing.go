package order

// Placing spreads all that waited for a snapshot's end over short transactions, while its folder's lookups wait. The zero value is off.
// Trees that have gone are cleared away first, so that one which takes such a name need not take in the other's files.
type Placing struct {
	isOn, isClearing bool
	later            []uint64
}

// placedAtOnce is about how many entries one transaction takes up.
const placedAtOnce = 256

// IsOn holds during Run.
func (p *Placing) IsOn() bool { return p.isOn }

// Clears reports whether a directory is to wait for the one that has gone from its name, when so many entries are behind.
func (p *Placing) Clears(isInSnapshot bool, behind int) bool {
	return (p.isClearing || isInSnapshot) && behind > placedAtOnce
}

// Defers keeps an entry for a later transaction if this one has so many already.
func (p *Placing) Defers(id uint64, busy int) bool {
	if !p.isOn || busy < placedAtOnce {
		return false
	}
	p.later = append(p.later, id)
	return true
}

// Run calls wakeAll for what waits for the snapshot, and wake for what was deferred. It calls pause between transactions, after drain.
func (p *Placing) Run(wakeAll func(), wake func(id uint64), drain, pause func()) {
	p.isOn = true
	for _, p.isClearing = range []bool{true, false} {
		wakeAll()
		for drain(); len(p.later) > 0; drain() {
			pause()
			some := p.later[:min(len(p.later), placedAtOnce)]
			p.later = p.later[len(some):]
			for _, id := range some {
				wake(id)
			}
		}
	}
	*p = Placing{}
}
