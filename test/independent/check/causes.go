package check

import (
	"slices"
	"time"

	"vouch/test/independent/record"
)

// effect is a read, and the other device's save that it showed.
type effect struct{ read, save *event }

// effects lists, for a reader and an author, the reads that showed the author's latest save so far.
type effects map[[2]string][]effect

func (all effects) note(read, save *event) {
	if save == nil || save.Node == read.Node {
		return
	}
	pair := [2]string{read.Node, save.Node}
	if seen := all[pair]; len(seen) == 0 || !save.Start.Before(seen[len(seen)-1].save.Start) {
		all[pair] = append(seen, effect{read, save})
	}
}

// lastCause finds the last of a name's states that its author saved before something that read's device
// had shown, and the read that showed it. It finds none unless the device was connected throughout, with
// no change of its own to that file since wait.
func (c *checker) lastCause(read *event, states []state, wait time.Time, shown effects) (position int, by *event) {
	if slices.ContainsFunc(c.family[record.Family(read.Read.Path)], func(own *event) bool {
		return own.Node == read.Node && own.overlaps(wait, read.End)
	}) {
		return 0, nil
	}
	for i, s := range slices.Backward(states) {
		cause := c.author[s.shape]
		// A touch or a move comes later than the save whose bytes it has.
		if cause == nil || c.origin[s.shape] != s.revision {
			continue
		}
		for _, e := range slices.Backward(shown[[2]string{read.Node, cause.Node}]) {
			if !e.read.End.Before(read.Start) {
				continue
			}
			if e.save.Start.After(cause.End) && c.keptItsTurn(cause) {
				if !c.undisturbed(read, e.read.Start.Add(-reconnecting)) {
					return 0, nil
				}
				return i, e.read
			}
			break
		}
	}
	return 0, nil
}

// keptItsTurn reports whether nothing may have held or lost a save, which would let later ones pass it.
func (f *facts) keptItsTurn(save *event) bool {
	takes, settled := setBack, f.settled(save.Node, save.End)
	if !save.Save.Fsync {
		takes = crashes
	}
	return save.succeeded() && !f.struck(save.Node, takes, save.Start, settled) && !f.rotted(save.Node, save.Save.Path, f.firstUnsent(save), settled)
}

// checkCommitOrder demands that no save enters the log after one that its device began later.
func (c *checker) checkCommitOrder() {
	latest := map[string]*event{}
	for _, r := range c.log {
		save := c.author[r.shape]
		if save == nil || c.origin[r.shape] != r {
			continue
		}
		before := latest[save.Node]
		if before != nil && c.keptItsTurn(save) {
			c.demand(Committed, !before.Start.After(save.End), "%v became %v only after %v", save, r, before)
		}
		if before == nil || save.Start.After(before.Start) {
			latest[save.Node] = save
		}
	}
}
