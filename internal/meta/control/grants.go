package control

import (
	"bytes"
	"fmt"
	"time"

	"vouch/internal/access"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// lapsesAtOnce bounds one command's ended grants, and its forgotten nodes.
const lapsesAtOnce = 5000

func grantsKey(grantee string) kv.Key { return kv.Table(grantTag).Name(grantee) }
func membersKey(folder uint64) kv.Key { return kv.Table(memberTag).Number(folder) }

func endKey(grantee string, grant *wire.Grant) kv.Key {
	return kv.Table(endTag).Number(uint64(grant.UntilNs)).Name(grantee).Number(grant.Folder.Id)
}

func loadGrant(r kv.Reader, grantee string, folder uint64) *wire.Grant {
	return kv.Load[wire.Grant](r, grantsKey(grantee).Number(folder))
}

func grantsTo(r kv.Reader, grantees ...string) (grants []*wire.Grant) {
	for _, who := range grantees {
		kv.Scan(r, grantsKey(who), grantsKey(who).End(), func(key, value []byte) bool {
			grants = append(grants, kv.Decode[wire.Grant](key, value))
			return true
		})
	}
	return grants
}

// permissionOf is the widest that a device has in a folder by any route.
func permissionOf(r kv.Reader, device string, folder uint64) (widest wire.Permission) {
	for _, who := range granteesOf(r, device) {
		widest = max(widest, loadGrant(r, who, folder).GetPermission())
	}
	return widest
}

func (e *edit) setMembership(m *wire.Membership) (string, error) {
	folder, who, allowed := e.folder(m.Folder), m.Device, access.Of(m)
	ref := access.ParseWho(who)
	if e.command.Format < formats.People {
		ref, allowed.UntilNs = nil, 0
	}
	switch _, known := wire.Permission_name[int32(m.Permission)]; {
	case !known:
		return "", rpc.Errorf(rpc.Invalid, "unknown permission %d", m.Permission)
	case folder == nil:
		return "", errNoFolder(m.Folder)
	case allowed.UntilNs != 0 && allowed.UntilNs <= e.command.TimeNs:
		return "", rpc.Errorf(rpc.Invalid, "%s has already passed", date(allowed.UntilNs))
	case ref != nil:
		party, err := findParty(e.tx, ref)
		if err != nil {
			return "", err
		}
		who = grantee(party)
	case e.device(who) == nil:
		return "", rpc.Errorf(rpc.NotFound, "there is no device %q%s", who, partyHint(e.tx, who))
	}
	e.later(func() { e.setGrant(who, folder, allowed) })
	return describeGrant(m.Device, folder, allowed), nil
}

func partyHint(r kv.Reader, name string) string {
	for _, ref := range []*wire.Party{wire.UserNamed(name), wire.GroupNamed(name)} {
		if kv.Get(r, partyNameKey(ref)) != nil {
			return fmt.Sprintf(": for the %s, write %q", access.Word(ref.Kind), access.Who(ref))
		}
	}
	return ""
}

func date(timeNs int64) string { return time.Unix(0, timeNs).UTC().Format(time.RFC3339) }

var accessWords = [...]string{wire.Permission_NONE: "no", wire.Permission_READ: "read", wire.Permission_WRITE: "write"}

func describeGrant(who string, folder *wire.Folder, allowed access.Allowance) string {
	action := fmt.Sprintf("give %s %s access to %q", who, accessWords[allowed.Permission], folder.Name)
	if allowed.UntilNs != 0 {
		action += " until " + date(allowed.UntilNs)
	}
	return action
}

func (e *edit) setGrant(grantee string, folder *wire.Folder, allowed access.Allowance) {
	e.decideAllowance(&wire.Restriction{Device: grantee, Folder: folder.Id}, allowed)
	old := loadGrant(e.tx, grantee, folder.Id)
	if old != nil {
		e.deleteGrant(grantee, old)
	}
	if isDevice(grantee) {
		e.device(grantee)
	} else if e.regrant(grantee); allowed.Permission < old.GetPermission() {
		e.withhold(folder.Id)
	}
	if allowed.Permission == wire.Permission_NONE {
		return
	}
	grant := &wire.Grant{Folder: folder, Permission: allowed.Permission, UntilNs: allowed.UntilNs}
	kv.Save(e.tx, grantsKey(grantee).Number(folder.Id), grant)
	e.tx.Set(membersKey(folder.Id).Raw([]byte(grantee)), []byte{byte(grant.Permission)})
	if grant.UntilNs != 0 {
		e.tx.Set(endKey(grantee, grant), []byte(grantee))
	}
}

func (e *edit) deleteGrant(grantee string, grant *wire.Grant) {
	e.narrowed[grant.Folder.Id] = true
	e.tx.Delete(grantsKey(grantee).Number(grant.Folder.Id))
	e.tx.Delete(membersKey(grant.Folder.Id).Raw([]byte(grantee)))
	if grant.UntilNs != 0 {
		e.tx.Delete(endKey(grantee, grant))
	}
}

// ended returns the keys of the first grants whose time has come.
func ended(r kv.Reader, nowNs int64, most int) (keys []kv.Key) {
	kv.Scan(r, kv.Table(endTag), kv.Table(endTag).Number(uint64(max(nowNs, 0))+1), func(key, _ []byte) bool {
		keys = append(keys, bytes.Clone(key))
		return len(keys) < most
	})
	return keys
}

// AnyEnded reports whether a Lapse is due. Access leaves such a grant out already, and the command tells the gateways.
func AnyEnded(r kv.Reader, now time.Time) (_ bool, err error) {
	defer kv.Catch(&err)
	return len(ended(r, now.UnixNano(), 1)) > 0, nil
}

func (m *machine) lapse(lapse *wire.Lapse) {
	e := m.newEdit()
	_ = each(e, ended(m.tx, m.command.TimeNs, lapsesAtOnce), func(key kv.Key) (string, error) {
		who := string(kv.Get(m.tx, key))
		grant := loadGrant(m.tx, who, kv.LastNumber(key))
		e.deleteGrant(who, grant) // It is no decision: a restore brings the date back with the grant.
		e.regrant(who)
		e.withhold(grant.Folder.Id)
		return fmt.Sprintf("end the access of %s to %q, which was until %s", nameOf(m.tx, who), grant.Folder.Name, date(grant.UntilNs)), nil
	})
	if e.forgetNodes(lapse.Nodes); len(e.actions) > 0 {
		e.finish()
	}
}
