package wire

import (
	"slices"
	"strings"
	"time"
)

// KeepingTime is how long a decision may take to reach the backups' directory.
const KeepingTime = 3 * time.Second

// WasUndone is why a shard refuses an op that is sent again.
const WasUndone = "an administrator had undone it before the servers went back"

// Within reports whether a revision is one that an order with this reach concerns. Those that an earlier order made
// as it was repeated count too.
// So does what was sent again in ignorance of first, which is nil unless the order is being repeated.
// A rollback uses positions again and leaves no trace of where, so nothing counts by its position if it came after first.
func (r *Revision) Within(through uint64, first *Undoing) bool {
	endNs := first.GetEnd().GetTimeNs()
	return r.Seq <= through && (endNs == 0 || r.TimeNs <= endNs) || r.IsOfRepeatedOrder() || r.Lost.Missed(first)
}

// IsOfRepeatedOrder tells those by their earlier time of save, which no other revision of an administrator's has.
func (r *Revision) IsOfRepeatedOrder() bool { return r.ByAdministrator() && r.SavedNs != 0 }

// Missed reports whether an order saw some work whose author has not heard of it. Either may be nil.
func (l *Lost) Missed(u *Undoing) bool {
	if l == nil || u == nil {
		return false
	}
	next := 1 + slices.IndexFunc(u.Forks, func(fork *Fork) bool { return fork.Id == l.Fork })
	if next == 0 && l.Fork != 0 || slices.ContainsFunc(u.Forks[next:], func(fork *Fork) bool { return fork.Seq < l.Seq }) {
		return false // The order's history never had it.
	}
	return l.Seq <= u.Through && l.TimeNs <= u.End.GetTimeNs() && l.HeardNs < u.End.GetTimeNs()
}

// Undid reports whether an order undid an op that it saw, of a device that it was aimed at.
func (u *Undoing) Undid(file uint64, verb Op_Verb, savedNs int64) bool {
	if _, spared := slices.BinarySearch(u.Spared, file); spared {
		return false
	} else if u.ToTimeNs == 0 {
		return verb != Op_DELETE
	}
	return savedNs > u.ToTimeNs
}

// StandingAgainst picks from a folder's those that were aimed at a device, and that no later rewind took back.
func StandingAgainst(device string, all []*Undoing) (standing []*Undoing) {
	for i, u := range all {
		takesBack := func(later *Undoing) bool {
			return later.ToTimeNs != 0 && later.ToTimeNs < u.End.GetTimeNs() && (later.Device == "" || strings.HasSuffix(later.Device, AdministratorSuffix))
		}
		if (u.Device == "" || u.Device == device) && !slices.ContainsFunc(all[i+1:], takesBack) {
			standing = append(standing, u)
		}
	}
	return standing
}

// Unvouched is in the refusal of a sole metadata server that may be from before its cluster grew.
const Unvouched = "is the only metadata server, and changes nothing until a block server confirms that it is up to date"
