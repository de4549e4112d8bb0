package control

import (
	"bytes"
	"crypto/ed25519"
	"math"
	"strings"

	"vouch/internal/access"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// listedDevices is the longest list of changed devices that a watcher gets.
const listedDevices = 200_000

func enrolled(d *wire.Device) bool { return len(d.GetPublicKey()) != 0 && !d.Revoked }

func recount(totals *wire.Totals, old, device *wire.Device) {
	count := func(total *uint64, before, after bool) {
		if after && !before {
			*total++
		} else if before && !after {
			*total--
		}
	}
	was, is := old != nil && !old.IsBrowser(), !device.IsBrowser() // Logins would far outnumber the machines.
	count(&totals.Devices, was, is)
	count(&totals.Enrolled, was && enrolled(old), is && enrolled(device))
	count(&totals.Revoked, was && old.Revoked, is && device.Revoked)
}

// certify decides whether a device's key may be signed, and spends its token.
func (m *machine) certify(request *wire.CertificateRequest) error {
	if m.state.Closed {
		return errClosed
	} else if token := presentedToken(m.tx, request.Device, request.PresentedKey); token != nil {
		return m.enrolNode(token, request)
	}
	device := loadDevice(m.tx, request.Device)
	byToken := len(request.PresentedKey) != 0 && bytes.Equal(request.PresentedKey, device.GetTokenKey())
	switch {
	case len(request.PublicKey) != ed25519.PublicKeySize:
		return rpc.Errorf(rpc.Invalid, "a public key must be %d bytes", ed25519.PublicKeySize)
	case device == nil:
		return rpc.Errorf(rpc.Denied, "the cluster has no device %q", request.Device)
	case device.Revoked:
		return rpc.Errorf(rpc.Denied, "the device %s is revoked", device.Name)
	case bytes.Equal(request.PublicKey, device.PublicKey) && (byToken || bytes.Equal(request.PresentedKey, device.PublicKey)):
		return nil // A renewal, or an enrolment whose reply was lost.
	case !byToken:
		return rpc.Errorf(rpc.Denied, "that is not the current token or key of %s", device.Name)
	case enrolled(device):
		return rpc.Errorf(rpc.Denied, "the token for %s has already been used", device.Name)
	case m.command.Format >= formats.Leavers && hasLostConsole(m.tx, device.Maker):
		return rpc.Errorf(rpc.Denied, "the token for %s was made by someone who is no longer an administrator", device.Name)
	}
	if device.PublicKey = request.PublicKey; !device.IsBrowser() {
		m.state.Totals.Enrolled++
	}
	kv.Save(m.tx, named(deviceTag, device.Name), device)
	m.record(device.Name, []string{"enrol device " + device.Name}, []string{device.Name})
	return nil
}

// Access returns a device and its grants. A revoked device has none.
func Access(r kv.Reader, request *wire.AccessRequest) (*wire.AccessReply, error) {
	return new(Census).Access(r, request)
}

// Access is the function of that name, for a crowd.
func (c *Census) Access(r kv.Reader, request *wire.AccessRequest) (_ *wire.AccessReply, err error) {
	defer kv.Catch(&err)
	state := loadState(r)
	reply := &wire.AccessReply{Device: loadDevice(r, request.Device), Version: state.Version, Frozen: frozen(r, request.Device)}
	if reply.Device == nil {
		return nil, rpc.Errorf(rpc.NotFound, "there is no device %q", request.Device)
	}
	grantees := granteesOf(r, request.Device)
	reply.Grants = access.Decide(reply.Device, owner(r, reply.Device), grantsTo(r, grantees...), request.NowNs)
	for _, grant := range reply.Grants {
		grant.Restored, grant.Recoveries = state.Restored, recoveries(state)
	}
	reply.AssignedSite = assignedSite(r, request.Device)
	reply.MemberCounts, reply.Circles = c.at(state.Version).surveyMembers(r, grantees, reply.Grants)
	reply.Restrictions = &wire.SignedRestrictions{Restored: state.Restored, Restrictions: restrictionsFor(r, grantees, reply.Circles)}
	return reply, nil
}

// Changes returns what a watcher has yet to hear.
func Changes(r kv.Reader, request *wire.WatchRequest) (_ *wire.WatchReply, err error) {
	defer kv.Catch(&err)
	reply := &wire.WatchReply{Version: loadState(r).Version}
	if m := loadMap(r); m.GetVersion() > request.MapVersion {
		reply.Map = m
	}
	if request.AfterVersion != reply.Version && request.AfterVersion != math.MaxUint64 {
		reply.Sites = loadSites(r)
	}
	switch after := request.AfterVersion; {
	case after == math.MaxUint64 || after == reply.Version:
	case after == 0 || after > reply.Version || reply.Version-after > watchedVersions:
		reply.EverythingChanged = true
	default:
		var changed []string
		kv.Scan(r, kv.Table(changedTag).Number(after+1), kv.Table(changedTag).End(), func(_, names []byte) bool {
			changed = append(changed, strings.Split(string(names), "\x00")...)
			return len(changed) <= listedDevices
		})
		regrants := regrantsAfter(r, after)
		if reply.EverythingChanged = max(len(changed), len(regrants.Devices)) > listedDevices; !reply.EverythingChanged {
			reply.ChangedDevices, regrants.Devices = sortedSet(changed), sortedSet(regrants.Devices)
			if regrants.SizeVT() > 0 {
				reply.Regrants = regrants
			}
		}
	}
	return reply, nil
}
