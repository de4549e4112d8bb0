package control

import (
	"bytes"
	"slices"

	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// keeps reports whether a device that is added under old's name takes over what old had.
func keeps(keep wire.Change_Keep, old *wire.Device) bool {
	return keep == wire.Change_ALL || keep == wire.Change_INVITED && !old.Revoked && len(old.PublicKey) == 0
}

// isKeyOf reports whether a machine with some keys is a device, and not an earlier one of its name.
// A key that the group never saw end may be one that a restore lost, and does for a revoked device, which has nothing to take.
func (e *edit) isKeyOf(device *wire.Device, keys [][]byte) bool {
	isLast := func(key []byte) bool { return bytes.Equal(key, device.LastKey()) }
	hasEnded := func(key []byte) bool {
		return lastDecision(e.tx, &wire.Restriction{Device: device.Name, Kind: wire.Restriction_REVOCATION, Key: key}) != nil
	}
	return slices.ContainsFunc(keys, isLast) || device.Revoked && len(keys) > 0 && !slices.ContainsFunc(keys, hasEnded)
}

// forget deletes all that is kept under a device's name, but for the audit log and a mass change, which is still in the folders.
func (e *edit) forget(device string) {
	e.decide(&wire.Restriction{Device: device, Kind: wire.Restriction_FREEZE}, false)
	e.forgetHeld(device)
	e.forgetGrants(device)
	e.deleteAll(deviceIncidentsKey(device), func(_, n []byte) kv.Key { return incidentKey(kv.LastNumber(n)) })
	e.deleteAll(kv.Table(seenIncidentTag).Name(device), func(_, n []byte) kv.Key { return incidentKey(kv.LastNumber(n)) })
	e.tx.Delete(named(healthTag, device))
	e.tx.Delete(named(sightingTag, device))
	e.tx.Delete(named(frozenTag, device))
}

// forgetGrants deletes what was given to a device, and leaves what was held against it.
func (e *edit) forgetGrants(device string) {
	e.forgetCeilings(device)
	e.forgetLogin(device)
	e.endLinks(device)
	e.assignSite(device, "")
	e.disown(device)
	e.leaveFarm(device)
	for _, grant := range grantsTo(e.tx, device) {
		e.deleteGrant(device, grant)
	}
}

// deleteAll deletes the keys that begin with prefix, and the one that goes with each.
func (m *machine) deleteAll(prefix kv.Key, partner func(key, value []byte) kv.Key) {
	var keys []kv.Key
	kv.Scan(m.tx, prefix, prefix.End(), func(key, value []byte) bool {
		keys = append(keys, bytes.Clone(key), partner(key, value))
		return true
	})
	for _, key := range keys {
		m.tx.Delete(key)
	}
}

// StoredFormat returns the newest format that the group has applied.
func StoredFormat(r kv.Reader) (_ uint32, err error) {
	defer kv.Catch(&err)
	return loadState(r).Format, nil
}

// NeedsFormat2 returns a device that format 1 would not add as the change asks, or "".
func NeedsFormat2(r kv.Reader, change *wire.Change) (_ string, err error) {
	defer kv.Catch(&err)
	if kv.Get(r, kv.Table(replyTag).Raw(change.Id)) != nil {
		return "", nil
	}
	for _, added := range change.AddDevices {
		// Format 1 refuses an enrolled name, and keeps what any other has.
		if old := loadDevice(r, added.Name); old != nil && enrolled(old) == keeps(change.Keep, old) {
			return added.Name, nil
		}
	}
	return "", nil
}
