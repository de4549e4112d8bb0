package control

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"vouch/internal/access"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// A removal, a freeze or a revocation must outlast the loss of the cluster. So each device keeps those that concern it
// or its circles, which are folders and groups, and hands them back to servers that have gone back. Later decisions on the same matters travel too,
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

// allowance is what the group allows at present in a matter other than a revocation. It reports whether it knows of the matter.
func allowance(r kv.Reader, about *wire.Restriction) (_ access.Allowance, known bool) {
	if about.Kind == wire.Restriction_FARM_TOKEN {
		token := loadToken(r, strings.TrimPrefix(about.Device, tokenPrefix))
		return access.Allowance{Permission: tokenPermission(token)}, token != nil
	} else if about.Device == anyFolder {
		return access.If(liveFolder(r, about.Folder) != nil), about.Kind == wire.Restriction_DELETION && kv.Get(r, FolderNameKey(about.Folder)) != nil
	}
	var party *wire.Party
	if isDevice(about.Device) {
		known = kv.Get(r, named(deviceTag, about.Device)) != nil
	} else {
		party = loadParty(r, about.Device)
		known = party != nil
	}
	switch about.Kind {
	case wire.Restriction_MEMBERSHIP:
		return access.Of(loadGrant(r, about.Device, about.Folder)), known && liveFolder(r, about.Folder) != nil
	case wire.Restriction_FREEZE:
		return access.If(!frozen(r, about.Device)), known
	case wire.Restriction_DISABLING:
		return access.If(!party.GetDisabled()), party != nil
	case wire.Restriction_DELETION:
		return access.If(true), party != nil
	case wire.Restriction_GROUP:
		group := granteeOf(wire.Party_GROUP, about.Folder)
		return access.If(linked(r, about.Device, group)), party != nil && loadParty(r, group) != nil
	default:
		return access.Allowance{}, false
	}
}

// circlesOf returns those in which a decision travels.
func circlesOf(r kv.Reader, decision *wire.Restriction) (circles []uint64) {
	if decision.Folder != 0 {
		if circles = []uint64{decision.Folder}; !isGroup(decision.Device) {
			return circles
		}
	}
	for _, who := range granteesOf(r, decision.Device) {
		if isGroup(who) {
			circles = append(circles, loadParty(r, who).Id)
		} else {
			circles = append(circles, foldersOf(r, who)...)
		}
	}
	return circles
}

// foldersOf returns those that a grantee has been given.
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
	} else if e.reimposing != nil && e.reimposing.Kind != r.Kind && r.Kind != wire.Restriction_REVOCATION {
		return // It only follows from that one. As a decision of today it would beat later ones that are still lost.
	}
	if r.Kind == wire.Restriction_FREEZE && !restricts {
		r.Permission = wire.Permission_WRITE
	}
	if r.Restored, r.Version = e.state.Restored, e.state.Version+1; e.reimposing != nil && e.reimposing.Kind == r.Kind {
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
	for _, circle := range circlesOf(e.tx, r) {
		e.tellMembers(circle)
		kv.Save(e.tx, matter(restrictionsKey(circle).Number(r.Restored).Number(r.Version), r), r)
	}
}

// tellMembers has a circle's keepers welcomed again, and forgets its old restrictions.
func (e *edit) tellMembers(circle uint64) {
	if e.told[circle] {
		return
	}
	if e.told[circle] = true; e.command.Format >= formats.People {
		e.regrants.circles[circle] = true
	} else {
		for _, name := range namesUnder(e.tx, membersKey(circle)) {
			if e.devices[name] == nil {
				e.devices[name] = nil
			}
		}
	}
	var old []kv.Key
	kv.Scan(e.tx, restrictionsKey(circle), restrictionsKey(circle).End(), func(key, value []byte) bool {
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

// decideAllowance comes before the write that it is about.
func (e *edit) decideAllowance(r *wire.Restriction, allowed access.Allowance) {
	r.Permission, r.UntilNs = allowed.Permission, allowed.UntilNs
	had, _ := allowance(e.tx, r)
	if last := lastDecision(e.tx, r); allowed != had || last.GetTimeNs() == 0 || last.Restored != e.state.Restored {
		e.decide(r, allowed.Narrows(had))
	}
}

// forgetCeilings keeps a name's next device from being given back what its last one had.
func (e *edit) forgetCeilings(device string) {
	e.deleteAll(kv.Table(ceilingTag).Name(device), func(key, _ []byte) kv.Key { return bytes.Clone(key) })
}

// restrictionsFor returns what a device is to keep, encoded and as yet unsigned.
func restrictionsFor(r kv.Reader, grantees []string, circles []uint64) (encoded []byte) {
	listed, about := map[string]bool{}, kv.Key(nil)
	add := func(key, value []byte) bool {
		one := kv.Decode[wire.Restriction](key, value)
		// Every decision that names a circle goes to that one, so there the first that is met is the last.
		if about = matter(about[:0], one); one.TimeNs != 0 && !listed[string(about)] && (one.Folder != 0 || compareDecisions(one, lastDecision(r, one)) == 0) {
			listed[string(about)] = true
			encoded = protowire.AppendBytes(protowire.AppendTag(encoded, 1, protowire.BytesType), value) // Restrictions.all.
		}
		return len(listed) < deviceRestrictions
	}
	for _, who := range grantees {
		if !isGroup(who) {
			kv.Scan(r, decisionsKey(who), decisionsKey(who).End(), add)
		}
	}
	for _, circle := range circles {
		left, keys := folderRestrictions, restrictionsKey(circle)
		kv.ScanBack(r, keys, keys.End(), func(key, value []byte) bool {
			left--
			return add(key, value) && left > 0
		})
	}
	return encoded
}

// isForgotten reports whether a decision is later than the group's last on a matter that the group knows.
func isForgotten(r kv.Reader, one *wire.Restriction) bool {
	if compareDecisions(one, lastDecision(r, one)) <= 0 {
		return false
	} else if one.Kind == wire.Restriction_REVOCATION {
		device := loadDevice(r, one.Device)
		mayEnrol := device == nil && access.IsNode(one.Device) || device.Invited()
		return revokes(one, device) || endsInvitation(one, device) || mayEnrol && loadState(r).Format >= formats.Leavers
	}
	_, known := allowance(r, one)
	return known
}

func revokes(one *wire.Restriction, device *wire.Device) bool {
	return enrolled(device) && bytes.Equal(one.Key, device.PublicKey)
}

// endsInvitation reports a device that had yet to enrol when the group's history was lost, and was revoked after that.
func endsInvitation(one *wire.Restriction, device *wire.Device) bool {
	return one.EndsName && device != nil && !device.Revoked && !enrolled(device) && device.InvitedNs < one.TimeNs
}

// Forgotten returns those of the restrictions that the group has lost.
func Forgotten(r kv.Reader, list *wire.Restrictions, keeper string) (_ *wire.Restrictions, err error) {
	defer kv.Catch(&err)
	lost := &wire.Restrictions{All: lastOfEach(forgotten(r, list)), Keeper: keeper}
	if state := loadState(r); state.Format >= formats.Leavers && list.LostNs > loadRollback(r).GetTimeNs() && uint64(list.LostNs/int64(time.Microsecond)) > state.Restored {
		lost.LostNs = list.LostNs
	}
	return lost, nil
}

// lastOfEach leaves out those that a later one overrides, since following a disabling or a deletion does more than the next can take back.
func lastOfEach(list []*wire.Restriction) []*wire.Restriction {
	last := map[string]*wire.Restriction{}
	for _, one := range list {
		if about := string(matter(nil, one)); compareDecisions(one, last[about]) >= 0 {
			last[about] = one
		}
	}
	return slices.DeleteFunc(list, func(one *wire.Restriction) bool { return last[string(matter(nil, one))] != one })
}

func forgotten(r kv.Reader, list *wire.Restrictions) []*wire.Restriction {
	return slices.DeleteFunc(slices.Clone(list.All), func(one *wire.Restriction) bool { return !isForgotten(r, one) })
}

func (m *machine) reimpose(list *wire.Restrictions) {
	e := m.newEdit()
	e.hearsay = list.Hearsay
	lost, source := forgotten(m.tx, list), "as"
	if e.hearsay {
		lost, source = hearsay(m.tx, lost, list.Keeper), "as device "+list.Keeper+" says, with a replaced authority's signature,"
	} else if i := slices.IndexFunc(lost, func(one *wire.Restriction) bool { return one.Restored >= m.state.Restored }); i >= 0 || list.LostNs > loadRollback(m.tx).GetTimeNs() {
		m.goBack() // Or what is decided from now on would use the lost decisions' versions again.
		told := &wire.Rollback{Device: list.Keeper, LostNs: list.LostNs}
		if i >= 0 {
			told.LostNs = lost[i].TimeNs
		}
		if admin, is := strings.CutSuffix(list.Keeper, wire.AdministratorSuffix); is && m.command.Format >= formats.Leavers {
			told.Device, told.ByServer, told.TimeNs = admin, true, m.command.TimeNs
			kv.Save(m.tx, kv.Table(rollbackTag), told)
		} else {
			m.raiseRollback(told)
		}
	}
	// None can be refused: what it is about exists, or it is passed over.
	_ = each(e, lost, func(one *wire.Restriction) (string, error) {
		e.reimposing = one
		action, err := e.follow(one)
		e.write()
		return action + ", " + source + " was decided on " + date(one.TimeNs), err
	})
	if len(e.actions) > 0 {
		e.finish()
	}
}

// follow stages a decision that was handed back. One that changes nothing is kept too, against an older one that comes later.
func (e *edit) follow(one *wire.Restriction) (action string, _ error) {
	if one.Kind == wire.Restriction_REVOCATION {
		if device := loadDevice(e.tx, one.Device); e.command.Format >= formats.Leavers && !revokes(one, device) {
			if e.keepDecision(one); !endsInvitation(one, device) {
				return "refuse a key or a token of device " + one.Device, nil
			}
		}
		return e.revoke(one.Device)
	}
	had, known := allowance(e.tx, one)
	if !known {
		return "pass over what concerns something that is deleted", nil
	}
	if one.Kind == wire.Restriction_DISABLING && one.Permission != wire.Permission_NONE && !e.hearsay && e.command.Format >= formats.Deactivations {
		e.dropAccountBefore(loadParty(e.tx, one.Device), one.TimeNs)
	}
	allowed := access.Of(one).Within(e.ceiling(one, had))
	switch anything := allowed.Permission != wire.Permission_NONE; {
	case allowed == had, one.Kind == wire.Restriction_FARM_TOKEN && !allowed.Narrows(had):
		e.device(one.Device) // It is welcomed again, to keep this.
		e.keepDecision(one)
		if isDevice(one.Device) {
			return "leave device " + one.Device + " as it is, and note what came last", nil
		}
		return "leave " + nameOf(e.tx, one.Device) + " as it is, and note what came last", nil
	case one.Kind == wire.Restriction_MEMBERSHIP:
		folder := liveFolder(e.tx, one.Folder)
		e.setGrant(one.Device, folder, allowed)
		return describeGrant(nameOf(e.tx, one.Device), folder, allowed), nil
	case one.Kind == wire.Restriction_GROUP:
		return e.setInGroup(loadParty(e.tx, one.Device), loadParty(e.tx, granteeOf(wire.Party_GROUP, one.Folder)), anything), nil
	case one.Kind == wire.Restriction_DISABLING:
		return e.setEnabled(loadParty(e.tx, one.Device), anything, one.ByProvider), nil
	case one.Device == anyFolder:
		return e.followDeletion(one.Folder, !anything), nil
	case one.Kind == wire.Restriction_DELETION:
		return e.deleteParty(loadParty(e.tx, one.Device)), nil
	case one.Kind == wire.Restriction_FARM_TOKEN:
		return e.limitToken(strings.TrimPrefix(one.Device, tokenPrefix), allowed.Permission)
	case anything:
		return e.thaw(one.Device)
	}
	return e.freeze(one.Device)
}

// ceiling returns what is at ceilingKey, after storing what is allowed now if nothing is.
func (e *edit) ceiling(about *wire.Restriction, now access.Allowance) access.Allowance {
	stored := kv.Get(e.tx, ceilingKey(about))
	switch {
	case len(stored) > 1:
		return access.Allowance{Permission: wire.Permission(stored[0]), UntilNs: int64(kv.LastNumber(stored))}
	case stored != nil:
		return access.Allowance{Permission: wire.Permission(stored[0])}
	}
	if stored = []byte{byte(now.Permission)}; now.UntilNs != 0 {
		stored = kv.Key(stored).Number(uint64(now.UntilNs))
	}
	e.tx.Set(ceilingKey(about), stored)
	return now
}
