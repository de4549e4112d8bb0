package control

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"slices"
	"time"

	"vouch/internal/access"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// A login to the web app is a device of its person's, so whatever stops a device stops it too.
// None outlasts the group's going back. So signing out need be no restriction, with which a member could crowd out those that matter.

const (
	// loginAbsence is how long one lasts unused.
	loginAbsence = 30 * 24 * time.Hour
	// maxLogins is how many one person has. A new one ends the oldest.
	maxLogins = 20
)

// loginsKey lists them among the nodes, as those of no token, so that they are forgotten as nodes are.
func loginsKey() kv.Key { return nodesKey("") }

func loginLapsed(r kv.Reader, login *wire.Device, nowNs int64) bool {
	if len(login.PublicKey) == 0 {
		return nowNs-login.InvitedNs > login.Browser.ValidNs
	}
	seen := kv.Load[wire.Sighting](r, named(sightingTag, login.Name))
	return time.Duration(nowNs-max(seen.GetTimeNs(), login.InvitedNs)) > loginAbsence
}

// Login says how a browser stands. An invitation counts until it is used, and from then on only with the key that used it.
func Login(r kv.Reader, request *wire.CertificateRequest, nowNs int64) (_ *wire.Login, err error) {
	defer kv.Catch(&err)
	device, restored := loadDevice(r, request.Device), loadState(r).Restored
	isOwn := enrolled(device) && bytes.Equal(request.PublicKey, device.PublicKey)
	isInvited := device.Invited() && bytes.Equal(request.PresentedKey, device.TokenKey)
	if !device.IsBrowser() || !isOwn && !isInvited || loginLapsed(r, device, nowNs) || device.Browser.Restored != restored || mayHaveBeenEnded(r, device.InvitedNs, nowNs) {
		return nil, rpc.Errorf(rpc.NotFound, "there is no such login")
	}
	login := &wire.Login{Device: device, Sharing: map[uint64]*wire.Sharing{}}
	login.Grants = access.Decide(device, owner(r, device), grantsTo(r, granteesOf(r, device.Name)...), nowNs)
	for _, grant := range login.Grants {
		grant.Restored, login.Sharing[grant.Folder.Id] = restored, loadSharing(r, grant.Folder.Id)
	}
	return login, nil
}

func (e *edit) inviteBrowser(asked *wire.Device) error {
	if valid := time.Duration(asked.Browser.GetValidNs()); valid <= 0 || valid > loginAbsence {
		return rpc.Errorf(rpc.Invalid, "an invitation is valid for some time, and at most 30 days")
	} else if !access.IsLogin(asked.Name) || asked.User == "" || len(asked.TokenKey) != ed25519.PublicKeySize || loadDevice(e.tx, asked.Name) != nil {
		return rpc.Errorf(rpc.Invalid, "an invitation needs a new login's name, a user and a key")
	}
	login := &wire.Device{
		Name: asked.Name, User: asked.User, TokenKey: asked.TokenKey, AddedBy: e.command.Actor, InvitedNs: e.command.TimeNs,
		Browser: &wire.Device_Browser{ValidNs: asked.Browser.ValidNs, Restored: e.state.Restored},
	}
	whose, err := e.own(login, nil)
	if err != nil {
		return err
	}
	e.actions = append(e.actions, "add login "+login.Name+whose)
	if others := loginsAmong(e.tx, devicesOf(e.tx, granteeOf(wire.Party_USER, login.UserId))); len(others) >= maxLogins {
		e.signOut(slices.MinFunc(others, func(a, b *wire.Device) int { return cmp.Compare(a.InvitedNs, b.InvitedNs) }).Name)
	}
	e.replaceDevice(nil, login)
	e.write()
	e.tx.Set(loginsKey().Raw([]byte(login.Name)), number(uint64(login.InvitedNs)))
	return nil
}

// loginsAmong leaves out those that are revoked.
func loginsAmong(r kv.Reader, names []string) (logins []*wire.Device) {
	for _, name := range names {
		if device := loadDevice(r, name); device.IsBrowser() && !device.Revoked {
			logins = append(logins, device)
		}
	}
	return logins
}

// signOut leaves a login's links to its person, unlike an administrator's revocation.
func (e *edit) signOut(name string) {
	if login := loadDevice(e.tx, name); login.IsBrowser() && !login.Revoked {
		e.handOverLinks(name)
		login.Revoked, login.TokenKey, e.devices[name] = true, nil, login
		kv.Save(e.tx, named(deviceTag, name), login)
		if len(e.actions) < auditedItems {
			e.actions = append(e.actions, "end login "+name)
		}
	}
}

// endLoginsBy follows the removal of administrators, who have seen the invitations that they made.
func (m *machine) endLoginsBy(actor string, admins []string) {
	e := m.newEdit()
	for _, login := range loginsAmong(m.tx, namesUnder(m.tx, loginsKey())) {
		if slices.Contains(admins, login.AddedBy) {
			e.signOut(login.Name)
		}
	}
	if len(e.actions) > 0 {
		e.finishAs(actor)
	}
}

// forgetLogin does nothing for any other device.
func (e *edit) forgetLogin(name string) {
	if key := loginsKey().Raw([]byte(name)); kv.Get(e.tx, key) != nil {
		e.handOverLinks(name)
		e.tx.Delete(key)
	}
}

func (e *edit) handOverLinks(login string) {
	for _, link := range ownedLinks(e.tx, login) {
		e.dropLinks(link)
		link.Owner = personOf(e.tx, login)
		e.saveLink(link)
	}
}
