package control

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// Whatever must outlast the cluster is logged by the command that decides it, so no route to a decision can leave it out.
// Administrators copy the log: see package decisions.

const (
	decisionPageBytes = 1 << 20
	backupDirectories = 8
)

func loggedKey(number uint64) kv.Key { return kv.Table(loggedTag).Number(number) }

// DecisionKeys bounds the keys of the log. Each value is a wire.Decision.
func DecisionKeys() (lower, upper kv.Key) { return kv.Table(loggedTag), kv.Table(loggedTag).End() }

func lastLogged(r kv.Reader) (number uint64) {
	kv.ScanBack(r, kv.Table(loggedTag), kv.Table(loggedTag).End(), func(key, _ []byte) bool {
		number = kv.LastNumber(key)
		return false
	})
	return number
}

func (m *machine) log(decision *wire.Decision) {
	if m.command.Format < formats.Decisions {
		return
	} else if m.logged == 0 {
		m.logged = lastLogged(m.tx)
	}
	m.logged, decision.TimeNs = m.logged+1, m.command.TimeNs
	kv.Save(m.tx, loggedKey(m.logged), decision)
}

// logEarlier adds the restrictions from before the log began, which a backup of that time may lack.
func (m *machine) logEarlier() {
	began := cmp.Or(kv.Load[wire.Decision](m.tx, loggedKey(1)).GetTimeNs(), m.command.TimeNs)
	var earlier []*wire.Restriction
	kv.Scan(m.tx, kv.Table(decisionTag), kv.Table(decisionTag).End(), func(key, value []byte) bool {
		if r := kv.Decode[wire.Restriction](key, value); r.TimeNs != 0 && r.TimeNs < began && time.Duration(m.command.TimeNs-r.TimeNs) < restrictionMemory {
			earlier = append(earlier, r)
		}
		return true
	})
	for _, r := range earlier {
		m.log(&wire.Decision{Restriction: r})
	}
}

// Decisions returns a page of the log.
func Decisions(r kv.Reader, request *wire.DecisionsRequest) (_ *wire.Decisions, err error) {
	defer kv.Catch(&err)
	page, size := &wire.Decisions{}, 0
	if known := kv.Load[wire.Decision](r, loggedKey(request.After)); known != nil && known.TimeNs == request.AfterTimeNs {
		page.Last = request.After
	}
	kv.Scan(r, loggedKey(page.Last+1), kv.Table(loggedTag).End(), func(key, value []byte) bool {
		page.All, page.Last, size = append(page.All, kv.Decode[wire.Decision](key, value)), kv.LastNumber(key), size+len(value)
		return size < decisionPageBytes
	})
	return page, nil
}

func loadKeeping(r kv.Reader) *wire.Keeping {
	if stored := kv.Load[wire.Keeping](r, kv.Table(keepingTag)); stored != nil {
		return stored
	}
	return &wire.Keeping{}
}

// keep hears that some directories of backups have the log up to a number, or that none can be reached.
func (m *machine) keep(told *wire.Keeping) {
	stored := loadKeeping(m.tx)
	if m.command.Format >= formats.NewestBackup {
		m.keepOthers(stored, told)
	}
	newest := true // A restore takes the newest backup, and the decisions beside that.
	for _, dir := range told.Directories {
		if m.command.Format >= formats.NewestBackup && told.BackupNs != 0 {
			if newest = told.BackupNs >= stored.BackupNs || bytes.Equal(dir, stored.Directories[0]); newest {
				stored.BackupNs = told.BackupNs
			}
		}
		others := slices.DeleteFunc(stored.Directories, func(other []byte) bool { return bytes.Equal(other, dir) })
		if others = others[:min(len(others), backupDirectories-1)]; newest {
			stored.Directories = slices.Insert(others, 0, dir)
		} else {
			stored.Directories = slices.Insert(others, 1, dir)
		}
	}
	if newest {
		stored.Cleared = told.Cleared
	}
	if newest && told.Through <= lastLogged(m.tx) { // Any other is of a history that was lost.
		stored.Through = max(stored.Through, told.Through)
	}
	kv.Save(m.tx, kv.Table(keepingTag), stored)
}

// keepOthers follows each other administrator's newest backup, so that one person's trial does not stand in for the timer's.
func (m *machine) keepOthers(stored, told *wire.Keeping) {
	if told.Cleared {
		stored.Others = nil
	}
	if len(told.Directories) == 0 {
		return
	}
	isHere := func(k *wire.Keeping) bool { return bytes.Equal(k.Directories[0], told.Directories[0]) }
	if actor := m.command.Actor; told.BackupNs > stored.BackupNs {
		if stored.Taker != "" && !stored.Cleared {
			stored.Others = append(stored.Others, &wire.Keeping{Taker: stored.Taker, Directories: [][]byte{stored.Directories[0]}, Through: stored.Through})
		}
		stored.Taker, stored.Others = actor, slices.DeleteFunc(stored.Others, func(k *wire.Keeping) bool { return k.Taker == actor || isHere(k) })
	}
	if i := slices.IndexFunc(stored.Others, isHere); i >= 0 && told.Through <= lastLogged(m.tx) {
		stored.Others[i].Through = max(stored.Others[i].Through, told.Through)
	}
}

// firstUnkept returns nil in a cluster that has no backups.
func firstUnkept(r kv.Reader) *wire.Decision {
	if stored := loadKeeping(r); len(stored.Directories) > 0 {
		through := stored.Through
		for _, other := range stored.Others {
			through = min(through, other.Through)
		}
		return kv.Load[wire.Decision](r, loggedKey(through+1))
	}
	return nil
}

// Keeping says where the backups are, and how long a decision has waited to be copied there.
func Keeping(r kv.Reader, now time.Time) (_ *wire.Keeping, err error) {
	defer kv.Catch(&err)
	stored := loadKeeping(r)
	if first := firstUnkept(r); first != nil {
		stored.UnkeptNs = new(now.UnixNano() - first.TimeNs)
	}
	return stored, nil
}

// unkeptSince returns zero unless a decision is overdue.
func unkeptSince(r kv.Reader, now time.Time) int64 {
	if first := firstUnkept(r); first != nil && !loadKeeping(r).Cleared && now.Sub(time.Unix(0, first.TimeNs)) >= wire.KeepingTime {
		return first.TimeNs
	}
	return 0
}
