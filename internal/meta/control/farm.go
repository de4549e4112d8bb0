package control

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"vouch/internal/access"
	"vouch/internal/identity"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// leastAbsence is far longer than a connected device goes without a sighting.
const leastAbsence = time.Hour

const tokenPrefix = "token:"

func loadToken(r kv.Reader, name string) *wire.FarmToken {
	return kv.Load[wire.FarmToken](r, named(farmTokenTag, name))
}

func (e *edit) saveToken(token *wire.FarmToken) {
	kv.Save(e.tx, named(farmTokenTag, token.Name), token)
}

func nodesKey(token string) kv.Key { return kv.Table(nodeTag).Name(token) }

// FarmTokens lists them by name.
func FarmTokens(r kv.Reader, request *wire.ListRequest) (_ *wire.FarmTokenList, err error) {
	defer kv.Catch(&err)
	tokens, next := list(r, request, named(farmTokenTag, request.Prefix), ascending, kv.Decode[wire.FarmToken])
	overlaps := loadMap(r).GetTrust().GetOverlap() // A restore ends that too.
	for _, token := range tokens {
		token.Group = loadParty(r, granteeOf(wire.Party_GROUP, token.GroupId)).GetName()
		token.Revoked = token.Revoked || hasLostConsole(r, token.Maker) || token.Outgoing && !overlaps
	}
	return &wire.FarmTokenList{Tokens: tokens, NextPage: next}, nil
}

func (e *edit) addToken(added *wire.FarmToken, ref *wire.Party) (string, error) {
	group, err := findGroup(e.tx, ref)
	switch {
	case err != nil:
		return "", err
	case identity.CheckName(added.GetName()) != nil || len(added.PublicKey) != ed25519.PublicKeySize || added.ValidNs <= 0:
		return "", rpc.Errorf(rpc.Invalid, "a farm token needs a name, a key and a time for which it is valid")
	case time.Duration(added.ForgetAfterNs) < leastAbsence:
		return "", rpc.Errorf(rpc.Invalid, "nodes are forgotten after an hour at the soonest")
	case loadToken(e.tx, added.Name) != nil:
		return "", rpc.Errorf(rpc.Exists, "the token %s already exists", added.Name)
	}
	token := &wire.FarmToken{
		Name: added.Name, PublicKey: added.PublicKey, ValidNs: added.ValidNs, ForgetAfterNs: added.ForgetAfterNs,
		GroupId: group.Id, AddedBy: e.command.Actor, AddedNs: e.command.TimeNs,
	}
	if e.command.Format >= formats.Leavers {
		token.Maker = added.Maker
	}
	e.saveToken(token)
	return fmt.Sprintf("add token %s for %s", added.Name, spell(group)), nil
}

// tokenPermission is how a restriction says what is left of a token: WRITE enrols, and READ only leaves its nodes be.
func tokenPermission(token *wire.FarmToken) wire.Permission {
	switch {
	case token.GetNodesRevoked():
		return wire.Permission_NONE
	case token.GetRevoked():
		return wire.Permission_READ
	}
	return wire.Permission_WRITE
}

// limitToken makes one decision for all the nodes, which also covers those that a restore brings back.
func (e *edit) limitToken(name string, left wire.Permission) (string, error) {
	token := loadToken(e.tx, name)
	if token == nil {
		return "", rpc.Errorf(rpc.NotFound, "there is no token %q", name)
	}
	left = min(left, tokenPermission(token))
	e.decideAllowance(&wire.Restriction{Device: tokenPrefix + name, Kind: wire.Restriction_FARM_TOKEN, Folder: token.GroupId}, access.Allowance{Permission: left})
	token.Revoked, token.NodesRevoked = true, left == wire.Permission_NONE
	if e.saveToken(token); !token.NodesRevoked {
		return "revoke token " + name, nil
	}
	for _, node := range namesUnder(e.tx, nodesKey(name)) {
		device := e.device(node)
		old := device.CloneVT()
		device.Revoked, device.TokenKey = true, nil
		recount(e.state.Totals, old, device)
		kv.Save(e.tx, named(deviceTag, node), device)
		if device.FarmToken != name && e.command.Format >= formats.Leavers { // A backup may have it under its first token alone.
			e.decide(&wire.Restriction{Device: node, Kind: wire.Restriction_REVOCATION, Key: device.PublicKey}, true)
		}
	}
	return fmt.Sprintf("revoke token %s and its nodes, %d in all", name, token.Nodes), nil
}

func (e *edit) revokeTokens(unwanted func(*wire.FarmToken) bool) {
	for _, name := range namesUnder(e.tx, kv.Table(farmTokenTag)) {
		if token := loadToken(e.tx, name); !token.Revoked && unwanted(token) {
			action, _ := e.limitToken(name, wire.Permission_READ) // It exists.
			e.actions = append(e.actions, action)
		}
	}
}

// tokensFollow notes at a rotation which tokens the old authority signed, and ends them at its retirement.
func (m *machine) tokensFollow(trust *wire.Trust, actor string) {
	e := m.newEdit()
	if trust.Overlap {
		for _, name := range namesUnder(m.tx, kv.Table(farmTokenTag)) {
			token := loadToken(m.tx, name)
			token.Outgoing = true
			e.saveToken(token)
		}
	} else if e.revokeTokens((*wire.FarmToken).GetOutgoing); len(e.actions) > 0 {
		e.finishAs(actor)
	}
}

// presentedToken returns nil unless a name and a key are a farm token's.
func presentedToken(r kv.Reader, name string, key []byte) *wire.FarmToken {
	if token := loadToken(r, name); token != nil && bytes.Equal(token.PublicKey, key) {
		return token
	}
	return nil
}

// enrolNode is certify for a farm token.
func (m *machine) enrolNode(token *wire.FarmToken, request *wire.CertificateRequest) error {
	name := access.NodeName(token.Name, request)
	old := loadDevice(m.tx, name)
	switch m.Enrolled = name; {
	case token.Revoked, hasLostConsole(m.tx, token.Maker):
		return rpc.Errorf(rpc.Denied, "the token %s is revoked", token.Name)
	case m.command.TimeNs-token.AddedNs > token.ValidNs:
		return rpc.Errorf(rpc.Denied, "the token %s has expired", token.Name)
	case len(request.PublicKey) != ed25519.PublicKeySize || identity.CheckName(name) != nil:
		return rpc.Errorf(rpc.Invalid, "a node needs a usable name, and a public key of %d bytes", ed25519.PublicKeySize)
	case request.Former != "" && request.Former != name:
		return rpc.Errorf(rpc.Denied, "this is the device %s, which the token %s did not enrol: choose another --state", request.Former, token.Name)
	case old.GetRevoked(), old == nil && m.command.Format >= formats.Leavers &&
		lastDecision(m.tx, &wire.Restriction{Device: name, Kind: wire.Restriction_REVOCATION, Key: request.PublicKey}) != nil:
		return rpc.Errorf(rpc.Denied, "the device %s is revoked", name)
	case old != nil && bytes.Equal(old.PublicKey, request.PublicKey):
		return m.enrolAgain(token, old) // Its reply was lost, or it enrols at each start.
	case old != nil:
		return rpc.Errorf(rpc.Denied, "the device %s is already enrolled, with another key", name)
	}
	e, device := m.newEdit(), &wire.Device{Name: name, PublicKey: request.PublicKey, FarmToken: token.Name, AddedBy: token.AddedBy}
	e.replaceDevice(nil, device)
	e.write()
	e.link(name, granteeOf(wire.Party_GROUP, token.GroupId), true)
	e.joinFarm(name, token)
	return nil
}

// enrolAgain lists a node under each token that it has shown, so that revoking the nodes of any reaches it. Its disk has one group's files.
func (m *machine) enrolAgain(token *wire.FarmToken, node *wire.Device) error {
	if m.command.Format < formats.Leavers || isNodeOf(m.tx, token.Name, node.Name) {
		return nil
	} else if loadToken(m.tx, node.FarmToken).GetGroupId() != token.GroupId {
		return rpc.Errorf(rpc.Denied, "this is the device %s, which is not of the token %s's group: choose another --state", node.Name, token.Name)
	}
	m.newEdit().joinFarm(node.Name, token)
	return nil
}

func isNodeOf(r kv.Reader, token, name string) bool {
	return kv.Get(r, nodesKey(token).Raw([]byte(name))) != nil
}

func (e *edit) joinFarm(name string, token *wire.FarmToken) {
	e.tx.Set(nodesKey(token.Name).Raw([]byte(name)), number(uint64(e.command.TimeNs)))
	token.Nodes++
	e.saveToken(token)
	e.actions = []string{fmt.Sprintf("enrol device %s with token %s", name, token.Name)}
	e.finishAs(name)
}

// leaveFarm comes before a device's record is replaced or deleted.
func (e *edit) leaveFarm(name string) {
	if loadDevice(e.tx, name).GetFarmToken() == "" {
		return
	}
	for _, shown := range namesUnder(e.tx, kv.Table(farmTokenTag)) {
		if isNodeOf(e.tx, shown, name) {
			token := loadToken(e.tx, shown)
			e.tx.Delete(nodesKey(shown).Raw([]byte(name)))
			token.Nodes--
			e.saveToken(token)
		}
	}
}

// isAbsent reports a node or a login that has been away for too long.
func isAbsent(r kv.Reader, name string, nowNs int64) bool {
	device := loadDevice(r, name)
	token := loadToken(r, device.GetFarmToken())
	if token == nil {
		return device.IsBrowser() && loginLapsed(r, device, nowNs)
	}
	enrolledNs := int64(kv.LastNumber(kv.Get(r, nodesKey(token.Name).Raw([]byte(name)))))
	return nowNs-max(enrolledNs, kv.Load[wire.Sighting](r, named(sightingTag, name)).GetTimeNs()) >= token.ForgetAfterNs
}

// staysAway reports one that is to be forgotten. None is whose held files or mass change are still an alarm.
func staysAway(r kv.Reader, name string, nowNs int64) bool {
	if !isAbsent(r, name, nowNs) {
		return false
	}
	held := heldSummary(r, name)
	return (held == nil || held.Cleared) && len(loadMassChange(r, name, nowNs).GetFolders()) == 0
}

// AbsentNodes returns some of those that a Lapse would forget.
func AbsentNodes(r kv.Reader, now time.Time) (absent []string, err error) {
	defer kv.Catch(&err)
	kv.Scan(r, kv.Table(nodeTag), kv.Table(nodeTag).End(), func(key, _ []byte) bool {
		if _, name, _ := bytes.Cut(key, []byte{0}); staysAway(r, string(name), now.UnixNano()) && !slices.Contains(absent, string(name)) {
			absent = append(absent, string(name))
		}
		return len(absent) < lapsesAtOnce
	})
	return absent, nil
}

func (e *edit) forgetNodes(names []string) {
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !staysAway(e.tx, name, e.command.TimeNs) })
	_ = each(e, names, func(name string) (string, error) {
		recount(e.state.Totals, e.device(name), &wire.Device{})
		e.state.Totals.Devices--
		e.forget(name)
		e.tx.Delete(named(deviceTag, name))
		return "forget device " + name + ", which has stayed away", nil
	})
}
