package control

import (
	"bytes"
	"cmp"
	"net"
	"net/url"
	"time"

	"vouch/internal/access"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// A login to the web app is a device of its person's, so whatever stops a device stops it too.

// loginAbsence is how long one lasts unused.
const loginAbsence = 30 * 24 * time.Hour

// browserKey lists a browser among the nodes, as that of no token, so that it is forgotten as they are.
func browserKey(name string) kv.Key { return nodesKey("").Raw([]byte(name)) }

func loginLapsed(r kv.Reader, browser *wire.Device, nowNs int64) bool {
	if len(browser.PublicKey) == 0 {
		return nowNs > browser.BrowserByNs
	}
	seen := kv.Load[wire.Sighting](r, named(sightingTag, browser.Name))
	return time.Duration(nowNs-cmp.Or(seen.GetTimeNs(), browser.BrowserByNs)) > loginAbsence
}

// Login says how a browser stands. An invitation counts until it is used, and from then on only with the key that used it.
func Login(r kv.Reader, request *wire.CertificateRequest, nowNs int64) (_ *wire.Login, err error) {
	defer kv.Catch(&err)
	browser := loadDevice(r, request.Device)
	isOwn := enrolled(browser) && bytes.Equal(request.PublicKey, browser.PublicKey)
	isInvited := !enrolled(browser) && len(request.PresentedKey) > 0 && bytes.Equal(request.PresentedKey, browser.GetTokenKey())
	if !browser.IsBrowser() || !isOwn && !isInvited || loginLapsed(r, browser, nowNs) {
		return nil, rpc.Errorf(rpc.NotFound, "there is no such login")
	}
	login := &wire.Login{Device: browser, Grants: access.Decide(browser, owner(r, browser), grantsTo(r, granteesOf(r, browser.Name)...), nowNs)}
	restored := loadState(r).Restored
	for _, grant := range login.Grants {
		grant.Restored = restored
	}
	return login, nil
}

func loadWebAddress(r kv.Reader) *wire.WebAddress {
	return cmp.Or(kv.Load[wire.WebAddress](r, kv.Table(webAddressTag)), &wire.WebAddress{Guessed: true})
}

// WebAddress returns the one that links begin with.
func WebAddress(r kv.Reader) (_ *wire.WebAddress, err error) {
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

func (m *machine) setWebAddress(address *wire.WebAddress) {
	if old := loadWebAddress(m.tx); old.EqualVT(address) || credence(address) < credence(old) {
		return
	}
	if kv.Save(m.tx, kv.Table(webAddressTag), address); !address.Guessed {
		m.record(m.command.Actor, []string{"serve the web app at " + address.Url}, nil)
	}
}
