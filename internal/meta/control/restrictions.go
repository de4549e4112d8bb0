package control

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// A removal, a freeze or a revocation must outlast the loss of the cluster. So each device keeps those that concern it
// or its folders, and hands them back to servers that have gone back. Later decisions on the same matters travel too,
// and the last wins, whichever comes first. No device need know the very last, so none grants more than the servers had.

const (
	ceilingTag = 'u'
	// restrictionMemory outlasts any backup that is worth restoring.
	restrictionMemory = 90 * 24 * time.Hour
	// A device is given the newest of each folder, up to these numbers.
	folderRestrictions, deviceRestrictions = 2048, 8192
)

func decisionsKey(device string) kv.Key { return kv.Table(decisionTag).Name(device) }

// matter appends what a decision is about.
func matter(key kv.Key, r *wire.Restriction) kv.Key {
	return key.Name(r.Device).Number(uint64(r.Kind)).Number(r.Folder).Raw(r.Key)
}

func restrictionsKey(folder uint64) kv.Key { return kv.Table(restrictionTag).Number(folder) }

// ceilingKey holds what the servers allowed before devices handed anything back. An administrator's decision ends it.
func ceilingKey(about *wire.Restriction) kv.Key { return matter(kv.Table(ceilingTag), about) }

// lastDecision returns nil if none is stored. One that does not travel has no time.
func lastDecision(r kv.Reader, about *wire.Restriction) *wire.Restriction {
	return kv.Load[wire.Restriction](r, matter(kv.Table(decisionTag), about))
}

func compareDecisions(a, b *wire.Restriction) int {
	return cmp.Or(cmp.Compare(a.GetRestored(), b.GetRestored()), cmp.Compare(a.GetVersion(), b.GetVersion()))
}

func permissionOf(r kv.Reader, device string, folder uint64) wire.Permission {
	return kv.Load[wire.Grant](r, grantsKey(device).Number(folder)).GetPermission()
}

// allowance is what the group allows at present in a membership or a freeze.
func allowance(r kv.Reader, about *wire.Restriction) wire.Permission {
	if about.Kind == wire.Restriction_FREEZE && !frozen(r, about.Device) {
		return wire.Permission_WRITE
	}
	return permissionOf(r, about.Device, about.Folder)
}

// foldersOf returns those of which a device is a member.
func foldersOf(r kv.Reader, device string) (folders []uint64) {
	kv.Scan(r, grantsKey(device), grantsKey(device).End(), func(key, _ []byte) bool {
		folders = append(folders, kv.LastNumber(key))
		return true
	})
	return folders
}

// decide stores a decision as it is written. One that is reimposed keeps its place in the order.
func (e *edit) decide(r *wire.Restriction, restricts bool) {
	last := lastDecision(e.tx, r)
	if e.command.Format < formats.Restrictions || !restricts && last == nil && e.state.Restored == 0 {
		return
	}
	if r.Kind == wire.Restriction_FREEZE && !restricts {
		r.Permission = wire.Permission_WRITE
	}
	if r.Restored, r.Version = e.state.Restored, e.state.Version+1; e.reimposing != nil {
		r = e.reimposing
	} else if e.tx.Delete(ceilingKey(r)); restricts || last.GetTimeNs() != 0 {
		r.TimeNs = max(e.command.TimeNs, 1)
	}
	e.keepDecision(r)
}

func (e *edit) keepDecision(r *wire.Restriction) {
	if e.hearsay {
		return
	}
	kv.Save(e.tx, matter(kv.Table(decisionTag), r), r)
	if r.TimeNs == 0 {
		return
	}
	e.log(&wire.Decision{Restriction: r})
	folders := []uint64{r.Folder}
	if r.Kind != wire.Restriction_MEMBERSHIP {
		folders = foldersOf(e.tx, r.Device)
	}
	for _, folder := range folders {
		e.tellMembers(folder)
		kv.Save(e.tx, matter(restrictionsKey(folder).Number(r.Restored).Number(r.Version), r), r)
	}
}

// tellMembers has a folder's members welcomed again, and forgets its old restrictions.
func (e *edit) tellMembers(folder uint64) {
	if e.told[folder] {
		return
	} else if e.told == nil {
		e.told = map[uint64]bool{}
	}
	e.told[folder] = true
	members := membersKey(folder)
	kv.Scan(e.tx, members, members.End(), func(key, _ []byte) bool {
		if name := string(key[len(members):]); e.devices[name] == nil {
			e.devices[name] = nil
		}
		return true
	})
	var old []kv.Key
	kv.Scan(e.tx, restrictionsKey(folder), restrictionsKey(folder).End(), func(key, value []byte) bool {
		if time.Duration(e.command.TimeNs-kv.Decode[wire.Restriction](key, value).TimeNs) < restrictionMemory {
			return false
		}
		old = append(old, bytes.Clone(key))
		return true
	})
	for _, key := range old {
		e.tx.Delete(key)
	}
}

func (e *edit) decideMembership(device string, folder uint64, permission wire.Permission) {
	r := &wire.Restriction{Device: device, Folder: folder, Permission: permission}
	last, had := lastDecision(e.tx, r), permissionOf(e.tx, device, folder)
	if permission != had || last.GetTimeNs() == 0 || last.Restored != e.state.Restored {
		e.decide(r, permission < had)
	}
}

// forgetCeilings keeps a name's next device from being given back what its last one had.
func (e *edit) forgetCeilings(device string) {
	e.deleteAll(kv.Table(ceilingTag).Name(device), func(key, _ []byte) kv.Key { return bytes.Clone(key) })
}

// restrictionsFor returns what a device is to keep, encoded and as yet unsigned.
func restrictionsFor(r kv.Reader, device string, grants []*wire.Grant) []byte {
	list, listed := &wire.Restrictions{}, map[string]bool{}
	add := func(key, value []byte) bool {
		one := kv.Decode[wire.Restriction](key, value)
		if about := string(matter(nil, one)); one.TimeNs != 0 && !listed[about] && compareDecisions(one, lastDecision(r, one)) == 0 {
			list.All, listed[about] = append(list.All, one), true
		}
		return len(list.All) < deviceRestrictions
	}
	kv.Scan(r, decisionsKey(device), decisionsKey(device).End(), add)
	for _, grant := range grants {
		left, keys := folderRestrictions, restrictionsKey(grant.Folder.Id)
		kv.ScanBack(r, keys, keys.End(), func(key, value []byte) bool {
			left--
			return add(key, value) && left > 0
		})
	}
	encoded, _ := list.MarshalVT() // It cannot fail.
	return encoded
}

// isForgotten reports whether a decision is later than the group's last on a matter that the group knows.
func isForgotten(r kv.Reader, one *wire.Restriction) bool {
	device := loadDevice(r, one.Device)
	switch {
	case device == nil || compareDecisions(one, lastDecision(r, one)) <= 0:
		return false
	case one.Kind == wire.Restriction_MEMBERSHIP:
		return kv.Get(r, FolderNameKey(one.Folder)) != nil
	case one.Kind == wire.Restriction_FREEZE:
		return true
	}
	return one.Kind == wire.Restriction_REVOCATION && enrolled(device) && bytes.Equal(one.Key, device.PublicKey)
}

// Forgotten returns those of the restrictions that the group has lost.
func Forgotten(r kv.Reader, list *wire.Restrictions, keeper string) (_ *wire.Restrictions, err error) {
	defer kv.Catch(&err)
	return &wire.Restrictions{All: forgotten(r, list), Keeper: keeper}, nil
}

func forgotten(r kv.Reader, list *wire.Restrictions) []*wire.Restriction {
	return slices.DeleteFunc(slices.Clone(list.All), func(one *wire.Restriction) bool { return !isForgotten(r, one) })
}

func (m *machine) reimpose(list *wire.Restrictions) {
	e := &edit{machine: m, folders: map[string]*wire.Folder{}, devices: map[string]*wire.Device{}, hearsay: list.Hearsay}
	lost, source := forgotten(m.tx, list), "as"
	if e.hearsay {
		lost, source = hearsay(m.tx, lost, list.Keeper), "as device "+list.Keeper+" says, with a replaced authority's signature,"
	} else if i := slices.IndexFunc(lost, func(one *wire.Restriction) bool { return one.Restored >= m.state.Restored }); i >= 0 {
		m.goBack() // Or what is decided from now on would use the lost decisions' versions again.
		m.raiseRollback(&wire.Rollback{Device: list.Keeper, LostNs: lost[i].TimeNs})
	}
	// None can be refused: its device and its folder exist.
	_ = each(e, lost, func(one *wire.Restriction) (string, error) {
		e.reimposing, e.writes = one, nil
		action, err := e.follow(one)
		for _, write := range e.writes {
			write()
		}
		return action + ", " + source + " was decided on " + time.Unix(0, one.TimeNs).UTC().Format(time.RFC3339), err
	})
	if len(e.actions) > 0 {
		m.record(m.command.Actor, e.actions, slices.Sorted(maps.Keys(e.devices)))
	}
}

// follow stages a decision that was handed back. One that changes nothing is kept too, against an older one that comes later.
func (e *edit) follow(one *wire.Restriction) (action string, _ error) {
	if one.Kind == wire.Restriction_REVOCATION {
		return e.revoke(one.Device)
	}
	had := allowance(e.tx, one)
	ceiling := had
	if stored := kv.Get(e.tx, ceilingKey(one)); stored != nil {
		ceiling = wire.Permission(stored[0])
	}
	e.tx.Set(ceilingKey(one), []byte{byte(ceiling)})
	switch allowed := min(one.Permission, ceiling); {
	case allowed == had:
		e.device(one.Device) // It is welcomed again, to keep this.
		e.keepDecision(one)
		return "leave device " + one.Device + " as it is, and note what came last", nil
	case one.Kind == wire.Restriction_MEMBERSHIP:
		return e.setMembership(&wire.Membership{Folder: string(kv.Get(e.tx, FolderNameKey(one.Folder))), Device: one.Device, Permission: allowed})
	case allowed == wire.Permission_NONE:
		return e.freeze(one.Device)
	}
	return e.thaw(one.Device)
}
