package control

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"

	"vouch/internal/identity"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// maxAdmins bounds the list, removed ones included, since it travels with the map.
const maxAdmins = 10_000

// checkCaller refuses a command whose administrator was removed while it was on its way.
func (m *machine) checkCaller() error {
	if caller := m.command.Caller.Peer(); m.command.Caller != nil && !loadMap(m.tx).ServerList().Includes(caller) {
		return rpc.Errorf(rpc.Denied, "%v", identity.RemovedError(caller))
	}
	return nil
}

// trustEdit stages a TrustChange in a copy of the map.
type trustEdit struct {
	*machine
	clusterMap *wire.ClusterMap
	trust      *wire.Trust
	caller     identity.Peer
	actions    []string
	removed    [][]byte // Administrators' keys.
	inviters   []string // Their unused tokens are to be cancelled.
}

func (m *machine) changeTrust(change *wire.TrustChange) error {
	e := &trustEdit{machine: m, clusterMap: loadMap(m.tx), caller: m.command.Caller.Peer()}
	if e.clusterMap.Trust == nil {
		e.clusterMap.Trust = &wire.Trust{}
	}
	e.trust = e.clusterMap.Trust
	overlapped := e.trust.Overlap
	if err := e.stage(change); err != nil || len(e.actions) == 0 {
		return err
	}
	if len(e.trust.Admins) > maxAdmins && change.RemoveAdmins == nil && change.Rotate == nil && change.Retire == 0 {
		return rpc.Errorf(rpc.Invalid, "the cluster has had its limit of %d administrators", maxAdmins)
	}
	var cancelled []string
	if len(e.inviters) > 0 {
		cancelled = m.cancelTokens(func(device *wire.Device) bool { return slices.Contains(e.inviters, device.AddedBy) })
	}
	if len(cancelled) > 0 {
		e.say("cancel the unused tokens of %s", sample(cancelled))
	}
	e.clusterMap.Version++
	m.Map = e.clusterMap
	kv.Save(m.tx, kv.Table(mapTag), m.Map)
	m.record(e.actor(), e.actions, cancelled)
	for _, key := range e.removed {
		if m.command.Format >= formats.Leavers && len(key) > 0 {
			m.log(&wire.Decision{RemovedAdmin: key})
		}
	}
	if m.command.Format >= formats.RetiredTokens && e.trust.Overlap != overlapped {
		m.tokensFollow(e.trust, e.actor())
	}
	if len(e.inviters) > 0 {
		m.endTokensOf(e.actor(), func(maker string, _ int64) bool { return maker == "" || slices.Contains(e.inviters, maker) })
		m.endLoginsBy(e.actor(), e.inviters)
	}
	return nil
}

func (e *trustEdit) stage(change *wire.TrustChange) error {
	if e.caller.Role == identity.Admin {
		e.listCaller()
	} else if change.AddAdmin == nil {
		return rpc.Errorf(rpc.Denied, "%s may only add an administrator", e.caller)
	}
	switch {
	case change.AddAdmin != nil:
		return e.addAdmin(change.AddAdmin)
	case change.RemoveAdmins != nil:
		return e.removeAdmins(change.RemoveAdmins)
	case change.Rotate != nil:
		return e.rotate(change.Rotate)
	case change.Retire != 0:
		return e.retire(change.Retire)
	case change.KeyChange != nil:
		return e.changeKey(change.KeyChange)
	case change.CheckIn != 0:
		e.checkIn(change.CheckIn)
	}
	return e.listServerKeys(change.ServerKeys)
}

// actor tells a server from an administrator of the same name.
func (e *trustEdit) actor() string {
	if e.caller.Role == identity.Admin {
		return e.caller.Name
	}
	return e.caller.String()
}

func (e *trustEdit) say(format string, args ...any) {
	e.actions = append(e.actions, fmt.Sprintf(format, args...))
}

func (e *trustEdit) withKey(key []byte) *wire.Administrator {
	if i := slices.IndexFunc(e.trust.Admins, func(a *wire.Administrator) bool { return a.RemovedBy == "" && bytes.Equal(a.PublicKey, key) }); i >= 0 {
		return e.trust.Admins[i]
	}
	return nil
}

func (e *trustEdit) isCaller(a *wire.Administrator) bool {
	return a.Name == e.caller.Name && e.caller.Key.Equal(ed25519.PublicKey(a.PublicKey))
}

// listCaller lists one who came with the signing key. Only a list that is not closed lets such a caller get this far.
func (e *trustEdit) listCaller() {
	if !slices.ContainsFunc(e.trust.Serving(), e.isCaller) {
		e.trust.Admins = append(e.trust.Admins, &wire.Administrator{Name: e.caller.Name, PublicKey: e.caller.Key, AddedNs: e.command.TimeNs})
		e.say("list administrator %s, who has the signing key", e.caller.Name)
	}
}

func (e *trustEdit) checkIn(authority uint32) {
	admin := e.trust.Serving()[slices.IndexFunc(e.trust.Serving(), e.isCaller)]
	if authority > max(1, admin.Authority) && authority <= e.trust.Authority() {
		admin.Authority = authority
		e.say("move administrator %s to authority %d", admin.Name, authority)
	}
}

func (e *trustEdit) addAdmin(added *wire.Subject) error {
	if err := identity.CheckName(added.Name); err != nil {
		return invalid(err)
	}
	switch same := e.withKey(added.PublicKey); {
	case same.GetName() == added.Name:
		return nil
	case len(added.PublicKey) != ed25519.PublicKeySize || slices.ContainsFunc(e.trust.Admins, func(a *wire.Administrator) bool { return bytes.Equal(a.PublicKey, added.PublicKey) }):
		return rpc.Errorf(rpc.Invalid, "the administrator %s needs a new key", added.Name)
	case slices.ContainsFunc(e.trust.Serving(), func(a *wire.Administrator) bool { return a.Name == added.Name }):
		return rpc.Errorf(rpc.Exists, "there is already an administrator named %s: choose another name, or remove that one first", added.Name)
	}
	e.trust.Admins = append(e.trust.Admins, &wire.Administrator{
		Name: added.Name, PublicKey: added.PublicKey, AddedBy: e.actor(), AddedNs: e.command.TimeNs, Authority: e.trust.Authority(),
	})
	e.say("add administrator %s", added.Name)
	return nil
}

// removeAdmins never removes its caller, so somebody who has just shown a working key always remains.
func (e *trustEdit) removeAdmins(removal *wire.AdminRemoval) error {
	var leaving []string
	for _, name := range removal.Names {
		named := func(a *wire.Administrator) bool { return a.Name == name }
		switch err := identity.CheckName(name); {
		case err != nil:
			return invalid(err)
		case name == e.caller.Name:
			return rpc.Errorf(rpc.Invalid, "%s cannot remove %s: another administrator must, so that one always remains", name, name)
		case slices.ContainsFunc(e.trust.Serving(), named):
		case slices.ContainsFunc(e.trust.Admins, named):
			continue
		case e.trust.Closed && (e.command.Format < formats.Leavers || !hasTokens(e.tx, name)):
			return rpc.Errorf(rpc.NotFound, "there is no administrator %q", name)
		default:
			e.trust.Admins = append(e.trust.Admins, &wire.Administrator{Name: name})
		}
		leaving = append(leaving, name)
	}
	admins, servers := e.clusterMap.AddedBy(leaving...)
	admins = slices.DeleteFunc(admins, func(name string) bool { return name == e.caller.Name })
	if !within(admins, removal.KeepAdmins) || !within(servers, removal.KeepServers) {
		return rpc.Errorf(rpc.Invalid, "%s added %s, and may have kept a copy of each one's key. Remove those too, or add --keep-added if they are in good hands",
			strings.Join(leaving, " or "), describe(admins, servers))
	}
	e.remove(func(a *wire.Administrator) bool { return slices.Contains(leaving, a.Name) })
	if len(admins)+len(servers) > 0 {
		e.say("keep what they added: %s", describe(admins, servers))
	}
	return nil
}

func within(names, allowed []string) bool {
	return !slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(allowed, name) })
}

func describe(admins, servers []string) string {
	var parts []string
	if len(admins) > 0 {
		parts = append(parts, "the administrators "+sample(admins))
	}
	if len(servers) > 0 {
		parts = append(parts, "the servers "+sample(servers))
	}
	return strings.Join(parts, " and ")
}

func sample(names []string) string {
	if len(names) > auditedItems {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:auditedItems], ", "), len(names)-auditedItems)
	}
	return strings.Join(names, ", ")
}

func (e *trustEdit) remove(leaves func(*wire.Administrator) bool) {
	for _, admin := range e.trust.Serving() {
		if !leaves(admin) {
			continue
		}
		admin.RemovedBy, admin.RemovedNs = e.caller.Name, e.command.TimeNs
		if e.inviters = append(e.inviters, admin.Name); admin.AddedBy == "" {
			e.inviters = append(e.inviters, "") // They may have made those from before makers were recorded.
		}
		e.removed = append(e.removed, admin.PublicKey)
		e.say("%s", removedAdmin+admin.Name)
	}
}

func (e *trustEdit) listServerKeys(servers []*wire.Subject) error {
	for _, found := range servers {
		switch server := e.clusterMap.Server(found.Name); {
		case server.GetRole() != found.Role || len(found.PublicKey) != ed25519.PublicKeySize:
			return rpc.Errorf(rpc.NotFound, "there is no %s server %q", found.Role, found.Name)
		case len(server.GetPublicKey()) == 0:
			server.PublicKey = found.PublicKey
			e.say("list the key of server %s", server.Name)
		case !bytes.Equal(server.PublicKey, found.PublicKey) && !bytes.Equal(server.NextKey, found.PublicKey):
			return rpc.Errorf(rpc.Exists, "the server %s is listed with another key", server.Name)
		}
	}
	return nil
}

// changeKey never drops a key that the server may be using, however late the command is.
func (e *trustEdit) changeKey(change *wire.KeyChange) error {
	server := e.clusterMap.Server(change.Server)
	stays, drawn := bytes.Equal(server.GetPublicKey(), change.Current), len(change.Next) != 0
	switch {
	case server == nil:
		return rpc.Errorf(rpc.NotFound, "there is no server %q", change.Server)
	case len(change.Current) != ed25519.PublicKeySize || drawn && len(change.Next) != ed25519.PublicKeySize:
		return rpc.Errorf(rpc.Invalid, "a public key must be %d bytes", ed25519.PublicKeySize)
	case stays && (!drawn || bytes.Equal(server.NextKey, change.Next)):
		return nil
	case !stays && len(server.PublicKey) != 0 && !bytes.Equal(server.NextKey, change.Current):
		return rpc.Errorf(rpc.Exists, "the server %s is listed with another key", server.Name)
	case drawn && e.trust.Overlap: // Its certificate from the old authority is for the key that it has.
		return rpc.Errorf(rpc.Invalid, "authority %d has to be retired first", e.trust.Authority()-1)
	case drawn:
		e.say("list a next key for server %s", server.Name)
	default:
		e.say("change the key of server %s", server.Name)
	}
	server.PublicKey, server.NextKey = change.Current, change.Next
	return nil
}

// CheckRotation says why the map's authority cannot be replaced yet.
func CheckRotation(m *wire.ClusterMap) error {
	if m.Trust.GetOverlap() {
		return rpc.Errorf(rpc.Invalid, "authority %d has to be retired first", m.Trust.Authority()-1)
	}
	for _, server := range m.Servers {
		if len(server.PublicKey) == 0 {
			return rpc.Errorf(rpc.Invalid, "the key of the server %s is not listed", server.Name)
		}
	}
	return nil
}

// rotate also closes the list. Until then anyone with the signing key could get onto it, so only those whom the caller names stay.
func (e *trustEdit) rotate(rotation *wire.Rotation) error {
	if rotation.From < e.trust.Authority() {
		return nil
	}
	if err := CheckRotation(e.clusterMap); err != nil {
		return err
	}
	if rotation.From != e.trust.Authority() || len(rotation.Authorities) != int(rotation.From)+1 {
		return rpc.Errorf(rpc.Invalid, "the authority in use is %d", e.trust.Authority())
	}
	if !e.trust.Closed {
		e.remove(func(a *wire.Administrator) bool {
			return !e.isCaller(a) && !slices.ContainsFunc(rotation.KeepKeys, func(key []byte) bool { return bytes.Equal(key, a.PublicKey) })
		})
	}
	e.trust.Authorities, e.trust.Overlap, e.trust.Closed = rotation.Authorities, true, true
	e.say("rotate to authority %d", e.trust.Authority())
	return nil
}

func (e *trustEdit) retire(number uint32) error {
	if number >= e.trust.Authority() {
		return rpc.Errorf(rpc.Invalid, "authority %d is in use: rotate first", e.trust.Authority())
	}
	if e.trust.Overlap && number == e.trust.Authority()-1 {
		e.trust.Overlap = false
		e.say("retire authority %d", number)
	}
	return nil
}

// attributed returns the entry to store for a server that an administrator puts on the map. Who added it, and its key, never change.
func (e *edit) attributed(server *wire.Server) (*wire.Server, error) {
	if e.command.Format < formats.Trust {
		return server, nil
	}
	server = server.CloneVT()
	switch old := e.clusterMap.Server(server.Name); {
	case old == nil && len(server.PublicKey) == 0 && e.clusterMap.Trust.Authority() > 1:
		return nil, rpc.Errorf(rpc.Invalid, "the server %s needs a key: add it with a newer vouch", server.Name)
	case old == nil:
		server.AddedBy, server.NextKey = e.command.Actor, nil
	case len(server.PublicKey) != 0 && !bytes.Equal(server.PublicKey, old.PublicKey):
		return nil, rpc.Errorf(rpc.Exists, "the cluster already has a server named %s", server.Name)
	default:
		server.AddedBy, server.PublicKey, server.NextKey = old.AddedBy, old.PublicKey, old.NextKey
	}
	return server, nil
}

// Certifiable returns whom each certificate is to name, or refuses if any key is not one that the cluster lists.
func Certifiable(r kv.Reader, subjects []*wire.Subject) (peers []identity.Peer, err error) {
	defer kv.Catch(&err)
	list := loadMap(r).ServerList()
	for _, subject := range subjects {
		peer := subject.Peer()
		var listed bool
		if peer.Role == identity.Enrolling {
			device := loadDevice(r, peer.Name)
			listed = device.Invited() && bytes.Equal(device.TokenKey, peer.Key) || presentedToken(r, peer.Name, peer.Key) != nil
		} else {
			listed, peer.Joined = len(peer.Key) != 0 && list.HasKey(peer), list.Version
		}
		if !listed {
			return nil, rpc.Errorf(rpc.NotFound, "the cluster does not list that key for %s", peer)
		}
		peers = append(peers, peer)
	}
	return peers, nil
}
