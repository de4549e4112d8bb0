package control

import (
	"cmp"
	"slices"
	"time"

	"vouch/internal/access"
	"vouch/internal/health"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// An alarm lasts until an administrator clears it, or healthWindow passes without news of it.

func current(timeNs, nowNs int64) bool { return nowNs-timeNs <= int64(healthWindow) }

// loadMassChange leaves out the folders of an alarm that has lapsed.
func loadMassChange(r kv.Reader, device string, nowNs int64) *wire.MassChange {
	stored := kv.Load[wire.MassChange](r, named(massChangeTag, device))
	if stored != nil && !current(stored.TimeNs, nowNs) {
		stored.Folders = nil
	}
	return stored
}

func grownMassChange(r kv.Reader, found *wire.MassChange, nowNs int64) *wire.MassChange {
	if loadDevice(r, found.Device) == nil {
		return nil // An administrator's rewind.
	}
	return health.Grow(loadMassChange(r, found.Device, nowNs), found)
}

// NewMassChanges returns those that would add to what is stored.
func NewMassChanges(r kv.Reader, found []*wire.MassChange, now time.Time) (_ []*wire.MassChange, err error) {
	defer kv.Catch(&err)
	return slices.DeleteFunc(slices.Clone(found), func(m *wire.MassChange) bool { return grownMassChange(r, m, now.UnixNano()) == nil }), nil
}

func (m *machine) recordMassChanges(found []*wire.MassChange) {
	for _, change := range found {
		if grown := grownMassChange(m.tx, change, m.command.TimeNs); grown != nil {
			grown.TimeNs = m.command.TimeNs
			kv.Save(m.tx, named(massChangeTag, grown.Device), grown)
		}
	}
}

// clear keeps the device's list of incidents. Only what comes after it counts towards a new alarm.
func (e *edit) clear(name string) (string, error) {
	forgotten := e.command.Format >= formats.People && access.IsNode(name) || e.command.Format >= formats.Web && access.IsLogin(name) // Its stop by the brake outlasts it.
	if told := loadRollback(e.tx); loadDevice(e.tx, name) == nil && !forgotten && (!told.GetByServer() || told.Device != name) {
		return "", rpc.Errorf(rpc.NotFound, "there is no device %q", name)
	}
	e.later(func() {
		e.tx.Delete(named(healthTag, name))
		e.clearRollback(name)
		now := e.command.TimeNs
		if stored := loadMassChange(e.tx, name, now); len(stored.GetFolders()) > 0 {
			// A shard's clock may be ahead of this group's.
			kv.Save(e.tx, named(massChangeTag, name), &wire.MassChange{Device: name, TimeNs: now, ClearedNs: max(now, health.Total(stored).LastTimeNs)})
		}
	})
	return "clear the alarms of device " + name, nil
}

// ClearedSince returns, for each mass change that was cleared after a time, what it covered.
func ClearedSince(r kv.Reader, since time.Time) (_ map[string]int64, err error) {
	defer kv.Catch(&err)
	cleared := map[string]int64{}
	kv.Scan(r, kv.Table(massChangeTag), kv.Table(massChangeTag).End(), func(key, value []byte) bool {
		if m := kv.Decode[wire.MassChange](key, value); m.ClearedNs > since.UnixNano() {
			cleared[m.Device] = m.ClearedNs
		}
		return true
	})
	return cleared, nil
}

func nameFolders(r kv.Reader, m *wire.MassChange) *wire.MassChange {
	for _, a := range m.GetFolders() {
		a.FolderName = string(kv.Get(r, kv.Table(folderNameTag).Number(a.Folder)))
	}
	return m
}

// record leaves out the damage of a revoked device, since it can do no more.
// Its mass change stays, since that is in the folders.
func record(r kv.Reader, device *wire.Device, nowNs int64) *wire.DeviceRecord {
	found := &wire.DeviceRecord{Sighting: kv.Load[wire.Sighting](r, named(sightingTag, device.Name)), Frozen: !device.Revoked && frozen(r, device.Name)}
	if h := kv.Load[wire.DeviceHealth](r, named(healthTag, device.Name)); h != nil && !device.Revoked && current(h.LastTimeNs, nowNs) {
		found.Health = h
	}
	if m := loadMassChange(r, device.Name, nowNs); len(m.GetFolders()) > 0 {
		found.MassChange = nameFolders(r, m)
	}
	found.Held, found.AssignedSite = heldSummary(r, device.Name), assignedSite(r, device.Name)
	return found
}

// Overview returns the totals, and the devices whose records are worst.
func Overview(r kv.Reader, now time.Time) (_ *wire.Overview, err error) {
	defer kv.Catch(&err)
	alarms := &wire.Alarms{Closed: loadState(r).Closed, Unrepeated: loadState(r).Unrepeated}
	overview := &wire.Overview{Totals: loadState(r).Totals, Alarms: alarms}
	kv.Scan(r, kv.Table(healthTag), kv.Table(healthTag).End(), func(key, value []byte) bool {
		if h := kv.Decode[wire.DeviceHealth](key, value); current(h.LastTimeNs, now.UnixNano()) {
			overview.Damaged = append(overview.Damaged, h)
		}
		return true
	})
	slices.SortStableFunc(overview.Damaged, func(a, b *wire.DeviceHealth) int { return cmp.Compare(b.Incidents, a.Incidents) })
	var ranked []*wire.DeviceHealth
	for _, h := range overview.Damaged {
		lost := health.LostSavesOf(h) > 0
		if !h.Sick && !lost && len(ranked) == rankedDevices || loadDevice(r, h.Device).GetRevoked() {
			continue
		}
		if ranked = appendRanked(ranked, h); h.Sick {
			overview.Sick++
		}
		if lost {
			alarms.Losing, alarms.Lost = alarms.Losing+1, appendRanked(alarms.Lost, h)
		}
	}
	overview.Damaged = ranked
	listFrozen(r, alarms)
	listHolding(r, alarms)
	alarms.UnkeptSinceNs = unkeptSince(r, now)
	alarms.Rollback = standingRollback(r, now.UnixNano())

	kv.Scan(r, kv.Table(massChangeTag), kv.Table(massChangeTag).End(), func(key, value []byte) bool {
		if m := kv.Decode[wire.MassChange](key, value); len(m.Folders) > 0 && current(m.TimeNs, now.UnixNano()) {
			alarms.MassChanges = append(alarms.MassChanges, m)
		}
		return true
	})
	slices.SortFunc(alarms.MassChanges, health.Worse)
	alarms.Changing, alarms.MassChanges = uint64(len(alarms.MassChanges)), alarms.MassChanges[:min(len(alarms.MassChanges), rankedDevices)]
	for _, m := range alarms.MassChanges {
		nameFolders(r, m)
	}
	return overview, nil
}

func appendRanked[T any](ranked []T, next T) []T {
	return append(ranked, next)[:min(len(ranked)+1, rankedDevices)]
}
