package control

import (
	"cmp"
	"net"
	"net/url"

	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// changeWeb's parts each decide everything before they write.
func (m *machine) changeWeb(change *wire.WebChange) (err error) {
	e, actor, done := m.newEdit(), m.command.Actor, kv.Table(replyTag).Raw(change.Id)
	if device := change.Links.GetDevice(); device != "" {
		actor = wire.Author(loadParty(m.tx, personOf(m.tx, device)).GetName(), device)
	}
	switch {
	case len(change.Id) != wire.IDSize:
		return rpc.Errorf(rpc.Invalid, "a change needs an id of %d bytes", wire.IDSize)
	case kv.Get(m.tx, done) != nil:
	case change.Links.GetAdd() != nil:
		err = e.addLink(change.Links.Add, change.Links.Device)
	case change.Links != nil:
		err = e.removeLink(change.Links.Remove, change.Links.Device)
	case change.Address != nil:
		e.setWebAddress(change.Address)
	case change.Sharing != nil:
		err = e.setSharing(change.Sharing)
	case change.Invite != nil:
		err = e.inviteBrowser(change.Invite)
	default:
		e.signOut(change.SignOut)
	}
	if err == nil && len(e.actions) > 0 {
		m.tx.Set(done, []byte{byte(m.command.Format)})
		e.finishAs(actor)
	}
	return err
}

func loadWebAddress(r kv.Reader) *wire.WebAddress {
	return cmp.Or(kv.Load[wire.WebAddress](r, kv.Table(webAddressTag)), &wire.WebAddress{Guessed: true})
}

// WebAddress returns the one that links begin with.
func WebAddress(r kv.Reader, _ *wire.Empty) (_ *wire.WebAddress, err error) {
	defer kv.Catch(&err)
	return loadWebAddress(r), nil
}

// credence keeps a front that somebody tries on their own machine from taking the place of the studio's.
func credence(address *wire.WebAddress) int {
	switch parsed, err := url.Parse(address.Url); {
	case !address.Guessed:
		return 2
	case err != nil || address.Url == "" || net.ParseIP(parsed.Hostname()).IsLoopback():
		return 0
	}
	return 1
}

func (e *edit) setWebAddress(address *wire.WebAddress) {
	if old := loadWebAddress(e.tx); !old.EqualVT(address) && credence(address) >= credence(old) {
		kv.Save(e.tx, kv.Table(webAddressTag), address)
		e.actions = append(e.actions, "serve the web app at "+address.Url)
	}
}
