package light

import (
	"fmt"
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/race"
	"vouch/internal/wire"
)

// These carry out the verdicts of package race.

func (l *local) requests() race.Ops { return race.Of(l.ops, (*op).request) }

// noteRival runs before the cursor passes a revision.
func (l *local) noteRival(r *wire.Revision, device string) {
	if len(l.ops) == 0 || r.Deleted {
		return
	}
	if last, ops := l.member.at(l.id, l.member.cursor()), l.requests(); ops.Has(r.Id) {
		l.loss = nil
	} else if last != nil && (!entry.SameContent(last.content, r.Content) || l.shown == nil && last.name != string(r.Place.Name)) {
		l.loss = ops.Beaten(last.parent, ops[len(ops)-1].Id)
	} else if last == nil && race.Revives(r, device) {
		l.loss = ops.Beaten(r.Parent, ops[len(ops)-1].Id)
	}
}

// noteStale runs before a save that builds on what its application read, which may be nil.
func (l *local) noteStale(read *file) {
	if head := l.member.at(l.id, l.member.cursor()); len(l.ops) == 0 && read != nil && head != nil && !entry.SameContent(read.content, head.content) {
		l.loss = race.Loss{read.parent}
	}
}

// mayGiveWay is false while a save is being written, or the log has told how the race ended.
func (l *local) mayGiveWay() bool {
	return len(l.ops) > 0 && l.member.queue.MaySend() && !slices.ContainsFunc(l.ops, func(o *op) bool { return o.Position == 0 || o.IsInLog() })
}

func (l *local) verdict(head *file) race.Verdict {
	if l.loss == nil || head == nil || !l.mayGiveWay() || l.shown != nil && entry.SameContent(l.shown.content, head.content) {
		return race.Verdict{}
	}
	return l.requests().Judge(l.loss, head.content)
}

func (l *local) takesBeneath(head *file) bool {
	return l.shown != nil && l.verdict(head).Way == race.Beneath
}

// giveWay parts a file from those of its ops that cannot change it any more.
func (l *local) giveWay(head *file) {
	if head == nil && l.mayGiveWay() && l.requests().LeaveDeleted() {
		l.show(nil)
		l.passSaves(0, l.member.local(wire.CopyID(l.ops[0].Op.Id, 0)), "")
	}
	v := l.verdict(head)
	if v.Way != race.ComeBack && !v.Lost {
		return
	}
	copied := l.member.local(wire.CopyID(l.ops[v.First].Op.Id, 0))
	switch {
	case copied.shown != nil || copied.latest != nil: // The log has it, so the answer is on its way.
	case v.Way == race.ComeBack:
		l.passSaves(0, copied, "")
	case v.Moved:
		name, shown := l.shown.name, l.shown
		l.show(nil)
		l.passSaves(v.First, copied, name)
		copied.show(&file{copied.id, name, shown.parent, shown.content})
	default:
		l.passSaves(v.First, copied, conflictName(copied))
	}
	if v.First > 0 && len(l.ops) == v.First && (v.Covered || v.Moved) {
		earlier := l.member.local(wire.CopyID(l.ops[0].Op.Id, 0))
		l.passSaves(0, earlier, conflictName(earlier))
	}
}

func (l *local) passSaves(first int, copied *local, name string) {
	copied.ops, l.ops = slices.Clone(l.ops[first:]), l.ops[:first]
	for _, o := range copied.ops {
		o.local = copied
	}
	if l.shown != nil {
		copied.show(&file{copied.id, name, l.shown.parent, l.shown.content})
	}
}

// giveUpName moves a file aside for a revision of another, which may be nil. It reports whether it did.
func (l *local) giveUpName(winner *wire.Revision) bool {
	if winner == nil || !l.mayGiveWay() || !l.requests().LoseName(l.member.at(l.id, l.member.cursor()) == nil, winner) {
		return false
	}
	l.show(&file{l.id, conflictName(l), l.shown.parent, l.shown.content})
	return true
}

func conflictName(l *local) string { return fmt.Sprintf("%x (conflict from here)", l.id) }
