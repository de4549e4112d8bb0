package control

import (
	"time"

	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// If every server's disk goes back, only devices can tell. All of them do, for months, so the cluster has one alarm
// in the name of the first. Since a sick device may raise it too, it ends only the unused tokens that may have been spent.

func loadRollback(r kv.Reader) *wire.Rollback {
	return kv.Load[wire.Rollback](r, kv.Table(rollbackTag))
}

// standingRollback returns nil unless the alarm stands.
func standingRollback(r kv.Reader, nowNs int64) *wire.Rollback {
	if rollback := loadRollback(r); rollback != nil && !rollback.Cleared && current(rollback.TimeNs, nowNs) {
		return rollback
	}
	return nil
}

// mayHaveBeenEnded reports a link or a login, made at a time, whose end may be among what the servers have lost.
func mayHaveBeenEnded(r kv.Reader, madeNs, nowNs int64) bool {
	return madeNs < standingRollback(r, nowNs).GetTimeNs()
}

func isNewRollback(r kv.Reader, told *wire.Rollback) bool {
	return told.LostNs > loadRollback(r).GetTimeNs() && loadDevice(r, told.Device) != nil
}

// IsNewRollback reports whether a device tells of a loss that came after the last alarm.
func IsNewRollback(r kv.Reader, told *wire.Rollback) (_ bool, err error) {
	defer kv.Catch(&err)
	return isNewRollback(r, told), nil
}

func (m *machine) raiseRollback(told *wire.Rollback) {
	if isNewRollback(m.tx, told) {
		kv.Save(m.tx, kv.Table(rollbackTag), &wire.Rollback{Device: told.Device, LostNs: told.LostNs, TimeNs: m.command.TimeNs})
		m.record(m.command.Actor, []string{"hear from device " + told.Device + " that the servers have lost what they acknowledged on " + time.Unix(0, told.LostNs).UTC().Format(time.RFC3339)}, nil)
		m.cancelUnused(told.LostNs)
	}
}

func (m *machine) clearRollback(device string) {
	if stored := loadRollback(m.tx); stored.GetDevice() == device {
		stored.Cleared = true
		kv.Save(m.tx, kv.Table(rollbackTag), stored)
	}
}
