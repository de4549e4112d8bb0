package control

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"vouch/internal/access"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// disablingItems is what a disabling counts for against wire.MaxChangeItems, since it revokes devices too.
const disablingItems = 10

func (m *machine) changeAccess(change *wire.AccessChange) error {
	items := len(change.Steps)
	for _, step := range change.Steps {
		if step.Verb == wire.AccessStep_DISABLE || step.Verb == wire.AccessStep_DELETE {
			items += disablingItems - 1
		}
	}
	done := kv.Table(replyTag).Raw(change.Id)
	switch {
	case len(change.Id) != wire.IDSize:
		return rpc.Errorf(rpc.Invalid, "a change needs an id of %d bytes", wire.IDSize)
	case items > wire.MaxChangeItems:
		return rpc.Errorf(rpc.Invalid, "one command takes at most %d names, or %d to disable or delete", wire.MaxChangeItems, wire.MaxChangeItems/disablingItems)
	case items == 0 || kv.Get(m.tx, done) != nil:
		return nil
	}
	base, staged := m.tx, kv.Stage(m.tx)
	m.tx = staged
	defer func() { m.tx = base }()
	e := m.newEdit()
	if err := each(e, change.Steps, func(step *wire.AccessStep) (string, error) {
		defer e.write()
		return e.step(step)
	}); err != nil {
		return err
	}
	m.tx.Set(done, []byte{byte(m.command.Format)})
	e.finish()
	staged.Commit()
	return nil
}

// step returns what the audit log should say.
func (e *edit) step(step *wire.AccessStep) (string, error) {
	switch step.Verb {
	case wire.AccessStep_ADD, wire.AccessStep_ENSURE:
		return e.addParty(cmp.Or(step.Party, &wire.Party{}), step.Verb == wire.AccessStep_ENSURE)
	case wire.AccessStep_ADD_TOKEN:
		return e.addToken(step.Token, step.Group)
	case wire.AccessStep_REVOKE_TOKEN:
		return e.limitToken(step.Name, wire.Permission_READ)
	case wire.AccessStep_REVOKE_NODES:
		return e.limitToken(step.Name, wire.Permission_NONE)
	case wire.AccessStep_RENAME_FOLDER:
		return e.renameFolder(step.Folder, step.Name)
	case wire.AccessStep_DELETE_FOLDER:
		return e.deleteFolder(step.Folder)
	case wire.AccessStep_UNDELETE_FOLDER:
		return e.undeleteFolder(step.FolderId, step.Name)
	case wire.AccessStep_FORGET_FOLDER:
		return e.forgetFolder(step.FolderId)
	default:
		party, err := findParty(e.tx, step.Party)
		if err != nil {
			return "", err
		}
		return e.changeParty(party, step)
	}
}

func (e *edit) changeParty(party *wire.Party, step *wire.AccessStep) (string, error) {
	if party.Kind == wire.Party_USER && e.command.Format >= formats.Leavers && hasLostConsole(e.tx, party.Id) {
		defer e.keepTokensEnded(party.Id)
	}
	switch verb := step.Verb; {
	case verb == wire.AccessStep_UPDATE:
		return e.updateParty(party, step.Party.Name, step.Party)
	case verb == wire.AccessStep_RENAME:
		return e.updateParty(party, step.Name, party)
	case verb == wire.AccessStep_DELETE:
		return e.deleteParty(party), nil
	case party.Kind != wire.Party_USER:
		return "", rpc.Errorf(rpc.Invalid, "%s is not a user", spell(party))
	case verb == wire.AccessStep_DISABLE, verb == wire.AccessStep_ENABLE:
		return e.setEnabled(party, verb == wire.AccessStep_ENABLE, step.ByProvider && e.command.Format >= formats.Deactivations), nil
	case verb == wire.AccessStep_JOIN, verb == wire.AccessStep_LEAVE:
		group, err := findGroup(e.tx, step.Group)
		if err != nil {
			return "", err
		}
		return e.setInGroup(party, group, verb == wire.AccessStep_JOIN), nil
	case verb == wire.AccessStep_ASSIGN:
		return e.assignDevice(step.Name, party)
	}
	return "", rpc.Errorf(rpc.Invalid, "unknown step %d", step.Verb)
}

func findGroup(r kv.Reader, ref *wire.Party) (*wire.Party, error) {
	return findParty(r, &wire.Party{Kind: wire.Party_GROUP, Id: ref.GetId(), Name: ref.GetName()})
}

func spell(party *wire.Party) string {
	return fmt.Sprintf("%s %q", access.Word(party.Kind), party.Name)
}

func (e *edit) saveParty(party *wire.Party) { kv.Save(e.tx, named(partyTag, grantee(party)), party) }

// addParty draws an id, as drawFolderID does, so that nothing decided about a lost party befalls a new one.
func (e *edit) addParty(added *wire.Party, mayExist bool) (string, error) {
	if mayExist && kv.Get(e.tx, partyNameKey(added)) != nil {
		return "keep " + spell(added), nil
	}
	sum := wire.Sum(fmt.Append(nil, e.command.TimeNs, e.command.Access.Id, len(e.drawn)))
	party := &wire.Party{Kind: added.Kind, Id: binary.BigEndian.Uint64(sum[:]) | 1<<63, AddedNs: e.command.TimeNs} // No folder's id is so large.
	e.drawn[party.Id] = true
	_, err := e.updateParty(party, added.Name, added)
	return "add " + spell(party), err
}

func (e *edit) updateParty(party *wire.Party, name string, details *wire.Party) (string, error) {
	action, former := "update "+spell(party), partyNameKey(party)
	if name != party.Name {
		action = fmt.Sprintf("rename %s to %q", spell(party), name)
	}
	e.indexExternal(party, details.ExternalId)
	party.Name, party.DisplayName, party.ExternalId, party.Profile = name, details.DisplayName, details.ExternalId, details.Profile
	if err := access.CheckParty(party); err != nil {
		return "", invalid(err)
	} else if holder := kv.Get(e.tx, partyNameKey(party)); holder != nil && string(holder) != grantee(party) {
		return "", rpc.Errorf(rpc.Exists, "the %s already exists", spell(party))
	}
	e.tx.Delete(former)
	e.tx.Set(partyNameKey(party), []byte(grantee(party)))
	if e.saveParty(party); party.Kind == wire.Party_USER {
		e.regrant(grantee(party)) // Gateways put the name on saves.
	}
	return action, nil
}

func (e *edit) deleteParty(party *wire.Party) string {
	who := grantee(party)
	e.decideAllowance(&wire.Restriction{Device: who, Kind: wire.Restriction_DELETION}, access.Allowance{})
	if party.Kind == wire.Party_USER {
		e.setEnabled(party, false, false)
		e.dropAccount(party)
	} else {
		e.revokeTokens(func(token *wire.FarmToken) bool { return token.GroupId == party.Id })
	}
	for _, grant := range grantsTo(e.tx, who) {
		e.setGrant(who, grant.Folder, access.Allowance{})
	}
	for _, group := range namesUnder(e.tx, wholesKey(who)) {
		e.setInGroup(party, loadParty(e.tx, group), false)
	}
	e.deleteAll(partsKey(who), func(key, _ []byte) kv.Key { return wholesKey(string(key[len(partsKey(who)):])).Raw([]byte(who)) })
	e.indexExternal(party, "")
	e.tx.Delete(partyNameKey(party))
	e.tx.Delete(named(partyTag, who))
	return "delete " + spell(party)
}

func disablingOf(user *wire.Party) *wire.Restriction {
	return &wire.Restriction{Device: grantee(user), Kind: wire.Restriction_DISABLING}
}

func (e *edit) setEnabled(user *wire.Party, enabled, byProvider bool) string {
	decision := disablingOf(user)
	decision.ByProvider = byProvider
	e.decideAllowance(decision, access.If(enabled))
	if enabled && user.Disabled { // Until now it kept its person out under any name.
		e.dropAccount(user)
	}
	user.Disabled = !enabled
	if e.saveParty(user); enabled {
		return "enable " + spell(user)
	}
	e.endLinks(grantee(user))
	action := "disable " + spell(user)
	var revoked []string
	for _, name := range devicesOf(e.tx, grantee(user)) {
		if !e.device(name).Revoked {
			_, _ = e.revoke(name) // It exists.
			revoked = append(revoked, name)
		}
	}
	if e.write(); len(revoked) > 0 {
		action += ", and revoke " + sample(revoked)
	}
	return action
}

func (e *edit) setInGroup(user, group *wire.Party, in bool) string {
	e.decideAllowance(&wire.Restriction{Device: grantee(user), Kind: wire.Restriction_GROUP, Folder: group.Id}, access.If(in))
	if e.link(grantee(user), grantee(group), in); in {
		return fmt.Sprintf("put %s in %s", spell(user), spell(group))
	}
	return fmt.Sprintf("take %s out of %s", spell(user), spell(group))
}

// link makes a grantee part of a user or a group, or ends that.
func (e *edit) link(part, whole string, is bool) {
	if linked(e.tx, part, whole) == is {
		return
	}
	by := ^uint32(0) // Minus one.
	for _, key := range []kv.Key{wholesKey(part).Raw([]byte(whole)), partsKey(whole).Raw([]byte(part))} {
		if e.tx.Delete(key); is {
			e.tx.Set(key, []byte{1})
			by = 1
		}
	}
	if group := loadParty(e.tx, whole); group.Kind == wire.Party_GROUP {
		if isDevice(part) {
			group.Nodes += by
		} else {
			group.Users += by
		}
		e.saveParty(group)
	}
	if e.regrant(part); !is {
		e.withholdAll(whole)
	}
}

// assignDevice moves no device between people: the first still has its key.
func (e *edit) assignDevice(name string, user *wire.Party) (string, error) {
	device := e.device(name)
	switch {
	case device == nil:
		return "", rpc.Errorf(rpc.NotFound, "there is no device %q", name)
	case device.UserId != 0 && device.UserId != user.Id || device.FarmToken != "":
		return "", rpc.Errorf(rpc.Exists, "the device %s is already another user's or a farm's: revoke it, and add it again with --user", name)
	case user.Disabled:
		return "", errDisabled(user)
	}
	device.UserId = user.Id
	kv.Save(e.tx, named(deviceTag, name), device)
	e.link(name, grantee(user), true)
	return fmt.Sprintf("assign device %s to %s", name, spell(user)), nil
}

func errDisabled(user *wire.Party) error {
	return rpc.Errorf(rpc.Invalid, "the %s is disabled, and can have no device", spell(user))
}

// own stages whose a device is that is being added. kept is its earlier self, if it keeps what that had.
func (e *edit) own(added, kept *wire.Device) (action string, _ error) {
	ref := &wire.Party{Name: added.User}
	added.User, added.UserId, added.FarmToken = "", 0, kept.GetFarmToken()
	switch {
	case ref.Name != "" && added.FarmToken != "":
		return "", rpc.Errorf(rpc.Invalid, "the device %s is a farm's", added.Name)
	case ref.Name != "":
	case kept.GetUserId() == 0:
		return "", nil
	case owner(e.tx, kept.CloneVT()) == nil:
		return "", rpc.Errorf(rpc.NotFound, "the user of %s has been deleted: name another with --user", added.Name)
	default:
		ref.Id = kept.UserId
	}
	user, err := findParty(e.tx, ref)
	if err != nil {
		return "", err
	} else if user.Disabled {
		return "", errDisabled(user)
	}
	added.UserId = user.Id
	e.later(func() {
		e.disown(added.Name)
		e.link(added.Name, grantee(user), true)
	})
	return " for " + spell(user), nil
}

func (e *edit) disown(device string) {
	for _, whole := range namesUnder(e.tx, wholesKey(device)) {
		e.link(device, whole, false)
	}
}
