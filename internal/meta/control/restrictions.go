package control

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// A removal, a freeze or a revocation must outlast the loss of the cluster. So each device keeps those that concern it
// or its folders, and hands them back to servers that have gone back. Only they travel: nothing is granted that way.
// Any later decision on the same matter is stored with its place in the order of decisions, and so wins.

const (
	// RestrictionsFormat is the first that keeps them.
	RestrictionsFormat = 3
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

// lastDecision returns nil if none is stored. One that restricts nothing has no time.
func lastDecision(r kv.Reader, about *wire.Restriction) *wire.Restriction {
	return kv.Load[wire.Restriction](r, matter(kv.Table(decisionTag), about))
}

func compareDecisions(a, b *wire.Restriction) int {
	return cmp.Or(cmp.Compare(a.GetRestored(), b.GetRestored()), cmp.Compare(a.GetVersion(), b.GetVersion()))
}

func permissionOf(r kv.Reader, device string, folder uint64) wire.Permission {
	return kv.Load[wire.Grant](r, grantsKey(device).Number(folder)).GetPermission()
}

// decide stores a decision as it is written. One that is reimposed keeps its place in the order.
func (e *edit) decide(r *wire.Restriction, restricts bool) {
	last := lastDecision(e.tx, r)
	if e.command.Format < RestrictionsFormat || !restricts && last == nil && e.state.Restored == 0 {
		return
	}
	if r.Restored, r.Version = e.state.Restored, e.state.Version+1; e.reimposing != nil {
		r = e.reimposing
	} else if restricts {
		r.TimeNs = max(e.command.TimeNs, 1)
	}
	kv.Save(e.tx, matter(kv.Table(decisionTag), r), r)
	if !restricts && last.GetTimeNs() == 0 {
		return
	}
	folders := []uint64{r.Folder}
	if r.Kind != wire.Restriction_MEMBERSHIP {
		folders = nil
		kv.Scan(e.tx, grantsKey(r.Device), grantsKey(r.Device).End(), func(key, _ []byte) bool {
			folders = append(folders, kv.LastNumber(key))
			return true
		})
	}
	for _, folder := range folders {
		if e.tellMembers(folder); restricts {
			kv.Save(e.tx, matter(restrictionsKey(folder).Number(r.Restored).Number(r.Version), r), r)
		}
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
	if last, had := lastDecision(e.tx, r), permissionOf(e.tx, device, folder); permission != had || last.GetTimeNs() == 0 {
		e.decide(r, permission < had)
	}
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

// isForgotten reports whether a restriction would take something away, and is the last word on its matter.
func isForgotten(r kv.Reader, one *wire.Restriction) bool {
	device := loadDevice(r, one.Device)
	switch {
	case device == nil || compareDecisions(one, lastDecision(r, one)) <= 0:
		return false
	case one.Kind == wire.Restriction_MEMBERSHIP:
		return one.Permission < permissionOf(r, one.Device, one.Folder)
	case one.Kind == wire.Restriction_FREEZE:
		return !frozen(r, one.Device)
	}
	return one.Kind == wire.Restriction_REVOCATION && enrolled(device) && bytes.Equal(one.Key, device.PublicKey)
}

// Forgotten returns those of the restrictions that the group has lost.
func Forgotten(r kv.Reader, list *wire.Restrictions) (_ *wire.Restrictions, err error) {
	defer kv.Catch(&err)
	return &wire.Restrictions{All: forgotten(r, list)}, nil
}

func forgotten(r kv.Reader, list *wire.Restrictions) []*wire.Restriction {
	return slices.DeleteFunc(slices.Clone(list.All), func(one *wire.Restriction) bool { return !isForgotten(r, one) })
}

func (m *machine) reimpose(list *wire.Restrictions) {
	e := &edit{machine: m, folders: map[string]*wire.Folder{}, devices: map[string]*wire.Device{}}
	// None can be refused: its device exists, and so does a folder in which that has a permission.
	_ = each(e, forgotten(m.tx, list), func(one *wire.Restriction) (action string, err error) {
		switch e.reimposing, e.writes = one, nil; one.Kind {
		case wire.Restriction_MEMBERSHIP:
			action, err = e.setMembership(&wire.Membership{Folder: string(kv.Get(m.tx, FolderNameKey(one.Folder))), Device: one.Device, Permission: one.Permission})
		case wire.Restriction_FREEZE:
			action, err = e.freeze(one.Device)
		default:
			action, err = e.revoke(one.Device)
		}
		for _, write := range e.writes {
			write()
		}
		return action + ", as was decided on " + time.Unix(0, one.TimeNs).UTC().Format(time.RFC3339), err
	})
	if len(e.actions) > 0 {
		m.record(m.command.Actor, e.actions, slices.Sorted(maps.Keys(e.devices)))
	}
}
