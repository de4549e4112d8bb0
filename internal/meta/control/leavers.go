package control

import (
	"math"
	"slices"
	"strings"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// Whoever makes a token has seen it, so it ends when they are removed.

// The audit log's words, by which SCIMMaker reads it.
const (
	replacedSCIMToken = "replace the SCIM token"
	repeatedSignIn    = "repeat the latest settings of sign-in"
	removedAdmin      = "remove administrator "
)

// endSCIMToken dates that just after the settings, so that later ones which the group has lost can still be repeated.
func (m *machine) endSCIMToken(actor string, madeByLeaver func(*wire.SignIn) bool) {
	if settings := loadSignIn(m.tx); m.command.Format >= formats.Leavers && settings.HasSCIMToken() && madeByLeaver(settings) {
		settings.ScimTokenSum, settings.DecidedNs = []byte(wire.EndedSCIMToken), settings.DecidedNs+1
		kv.Save(m.tx, kv.Table(signInTag), settings)
		m.log(&wire.Decision{SignIn: settings})
		m.record(actor, []string{"end the SCIM token of an administrator who is removed"}, nil)
	}
}

// SCIMMaker returns nil unless the token is of an earlier format. If its maker is not known, it counts as everyone's.
func SCIMMaker(r kv.Reader) (_ *wire.SignIn, err error) {
	defer kv.Catch(&err)
	settings, removed := loadSignIn(r), map[string]bool{}
	if !settings.HasSCIMToken() || settings.ScimNs != 0 {
		return nil, nil
	}
	maker := &wire.SignIn{DecidedNs: settings.DecidedNs, ScimNs: settings.DecidedNs}
	kv.ScanBack(r, kv.Table(auditTag), kv.Table(auditTag).End(), func(key, value []byte) bool {
		entry := kv.Decode[wire.AuditEntry](key, value)
		for _, action := range entry.Actions {
			if name, is := strings.CutPrefix(action, removedAdmin); is {
				removed[name], removed[""] = true, true
			} else if action == replacedSCIMToken {
				maker.ScimBy, maker.ScimNs = entry.Actor, entry.TimeNs
			}
		}
		return maker.ScimBy == "" && !slices.Contains(entry.Actions, repeatedSignIn)
	})
	if removed[maker.ScimBy] {
		maker.ScimTokenSum = []byte(wire.EndedSCIMToken)
	}
	return maker, nil
}

func (m *machine) noteSCIMMaker(maker *wire.SignIn) {
	if settings := loadSignIn(m.tx); settings.DecidedNs == maker.DecidedNs && settings.ScimNs == 0 {
		settings.ScimBy, settings.ScimNs = maker.ScimBy, maker.ScimNs
		kv.Save(m.tx, kv.Table(signInTag), settings)
		m.endSCIMToken(m.command.Actor, func(*wire.SignIn) bool { return len(maker.ScimTokenSum) > 0 })
	}
}

// hasLostConsole reports a user who is no longer one of its administrators. Zero is nobody.
func hasLostConsole(r kv.Reader, id uint64) bool {
	if id == 0 {
		return false
	}
	user := loadParty(r, granteeOf(wire.Party_USER, id))
	return user == nil || user.Disabled || !linked(r, grantee(user), granteeOf(wire.Party_GROUP, loadSignIn(r).Provider.GetAdministrators()))
}

// keepTokensEnded follows a change to a user who had lost the console. If they have it again, only a record can keep their tokens ended.
func (e *edit) keepTokensEnded(user uint64) {
	if !hasLostConsole(e.tx, user) {
		e.revokeTokens(func(token *wire.FarmToken) bool { return token.Maker == user })
		e.cancelTokens(func(device *wire.Device) bool { return device.Maker == user })
	}
}

// hasTokens is for an administrator of the cluster that this one was restored from, who is on no list.
func hasTokens(r kv.Reader, admin string) bool {
	settings := loadSignIn(r)
	return settings.HasSCIMToken() && settings.ScimBy == admin || slices.ContainsFunc(namesUnder(r, kv.Table(farmTokenTag)), func(name string) bool {
		token := loadToken(r, name)
		return token.AddedBy == admin && !token.Revoked
	})
}

// endLostTokens follows the group's going back. Any unused token may have been spent or revoked since,
// and the map still knows of removals that the rest has lost.
func (m *machine) endLostTokens() {
	if m.command.Format < formats.Leavers {
		return
	}
	m.cancelUnused(math.MaxInt64)
	m.endLeaversTokens()
}

func (m *machine) endLeaversTokens() {
	admins := loadMap(m.tx).GetTrust().GetAdmins()
	hasLeft := func(name string, sinceNs int64) bool {
		return slices.ContainsFunc(admins, func(a *wire.Administrator) bool { return (a.Name == name || name == "") && a.RemovedNs > sinceNs })
	}
	m.endTokensOf(m.command.Actor, hasLeft)
}

// cancelUnused cancels the tokens that were made by a time.
func (m *machine) cancelUnused(byNs int64) {
	if m.command.Format < formats.Leavers {
		return
	} else if names := m.cancelTokens(func(d *wire.Device) bool { return d.InvitedNs <= byNs }); len(names) > 0 {
		m.record(m.command.Actor, []string{"cancel the unused tokens of " + sample(names)}, names)
	}
}

// endTokensOf ends the farms' and SCIM's, by who made each and when.
func (m *machine) endTokensOf(actor string, hasLeft func(maker string, sinceNs int64) bool) {
	m.endSCIMToken(actor, func(settings *wire.SignIn) bool { return hasLeft(settings.ScimBy, settings.ScimNs) })
	e := m.newEdit()
	if e.revokeTokens(func(token *wire.FarmToken) bool { return hasLeft(token.AddedBy, token.AddedNs) }); len(e.actions) > 0 {
		e.finishAs(actor)
	}
}

// cancelTokens leaves each device its name and folders, for a new token.
func (m *machine) cancelTokens(unwanted func(*wire.Device) bool) (names []string) {
	var invited []*wire.Device
	kv.Scan(m.tx, kv.Table(deviceTag), kv.Table(deviceTag).End(), func(key, value []byte) bool {
		if device := kv.Decode[wire.Device](key, value); device.Invited() && unwanted(device) {
			invited = append(invited, device.CloneVT())
		}
		return true
	})
	for _, device := range invited {
		m.logEndOfToken(device, false)
		device.TokenKey, names = nil, append(names, device.Name)
		kv.Save(m.tx, named(deviceTag, device.Name), device)
	}
	return names
}

// logEndOfToken lets a copy of the log show a rollback that has brought the token back. No device needs to hear of it.
func (m *machine) logEndOfToken(invited *wire.Device, endsName bool) {
	if m.command.Format >= formats.Leavers {
		r := &wire.Restriction{
			Device: invited.Name, Kind: wire.Restriction_REVOCATION, Key: invited.TokenKey, EndsName: endsName,
			Restored: m.state.Restored, Version: m.state.Version + 1, TimeNs: m.command.TimeNs,
		}
		kv.Save(m.tx, matter(kv.Table(decisionTag), r), r)
		m.log(&wire.Decision{Restriction: r})
	}
}
