package control

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"vouch/internal/identity"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// auditedItems is how many items of each kind an audit entry spells out.
const auditedItems = 50

// edit stages a change, so that a refusal halfway leaves nothing behind.
type edit struct {
	*machine
	clusterMap *wire.ClusterMap
	folders    map[string]*wire.Folder
	devices    map[string]*wire.Device // Everyone whose access changes.
	created    []*wire.Folder
	drawn      map[uint64]bool // Their ids.
	told       map[uint64]bool // The folders whose members hear of a restriction.
	reimposing *wire.Restriction
	hearsay    bool // That is hearsay.
	regrants   regrants
	narrowed   map[uint64]bool // The folders that somebody may have lost.
	writes     []func()
	actions    []string
}

func (m *machine) newEdit() *edit {
	return &edit{machine: m, folders: map[string]*wire.Folder{}, devices: map[string]*wire.Device{}, drawn: map[uint64]bool{}, told: map[uint64]bool{}, regrants: newRegrants(), narrowed: map[uint64]bool{}}
}

func (m *machine) change(change *wire.Change) error {
	if err := change.Check(); err != nil {
		return invalid(err)
	}
	replyKey := kv.Table(replyTag).Raw(change.Id)
	if done := kv.Get(m.tx, replyKey); done != nil {
		m.Reply = kv.Decode[wire.ChangeReply](replyKey, done[1:])
		return nil
	}
	e := m.newEdit()
	e.clusterMap = loadMap(m.tx)
	for _, stage := range []func() error{
		func() error { return each(e, change.PutServers, e.putServer) },
		func() error { return each(e, change.RemoveServers, e.removeServer) },
		e.reassign,
		func() error { return each(e, change.CreateFolders, e.createFolder) },
		func() error { return each(e, change.AddDevices, e.addDevice) },
		func() error { return each(e, change.Memberships, e.setMembership) },
		func() error { return each(e, change.RevokeDevices, e.revoke) },
		func() error { return each(e, change.ClearDevices, e.clear) },
		func() error { return each(e, change.FreezeDevices, e.freeze) },
		func() error { return each(e, change.ThawDevices, e.thaw) },
	} {
		if err := stage(); err != nil {
			return err
		}
	}
	e.write()
	m.Reply = &wire.ChangeReply{Folders: e.created}
	reply, _ := m.Reply.MarshalVT() // It cannot fail.
	m.tx.Set(replyKey, append([]byte{byte(m.command.Format)}, reply...))
	e.finish()
	return nil
}

// each stages every item. stage returns what the audit log should say.
func each[T any](e *edit, items []T, stage func(T) (string, error)) error {
	for i, item := range items {
		action, err := stage(item)
		if err != nil {
			return err
		}
		if i < auditedItems {
			e.actions = append(e.actions, action)
		}
	}
	if len(items) > auditedItems {
		e.actions = append(e.actions, fmt.Sprintf("and %d more like those", len(items)-auditedItems))
	}
	return nil
}

func (e *edit) later(write func()) { e.writes = append(e.writes, write) }

func (e *edit) write() {
	for _, write := range e.writes {
		write()
	}
	e.writes = nil
}

func (e *edit) putServer(server *wire.Server) (string, error) {
	if server.Role == string(identity.Cache) && e.command.Format < formats.Sites {
		return "", rpc.Errorf(rpc.Invalid, "a cache needs every metadata server upgraded and running")
	}
	server, err := e.attributed(server)
	if err != nil {
		return "", err
	}
	if e.command.Format >= formats.Upkeep {
		server.Awaited = awaits(e.clusterMap, server, e.command.Format)
	}
	servers, err := withServer(e.clusterMap.Servers, server)
	if err != nil {
		return "", invalid(err)
	}
	e.clusterMap.Servers, e.Map = servers, e.clusterMap
	return fmt.Sprintf("set %s server %s at %s in zone %q %s", server.Role, server.Name, server.Address, server.Zone, strings.ToLower(server.State.String())), nil
}

func (e *edit) removeServer(name string) (string, error) {
	i := slices.IndexFunc(e.clusterMap.Servers, func(s *wire.Server) bool { return s.Name == name })
	if i < 0 {
		return "", rpc.Errorf(rpc.NotFound, "there is no server %q", name)
	}
	e.clusterMap.Servers, e.Map = slices.Delete(e.clusterMap.Servers, i, i+1), e.clusterMap
	return "remove server " + name, nil
}

func (e *edit) reassign() error {
	if e.Map == nil {
		return nil
	}
	size := len(e.Map.Groups[0].Servers)
	if e.command.Format >= formats.Upkeep && size < Replicas { // Until then it may shrink too, so that adding a server can be undone.
		size = replicasFor(e.Map.Servers)
	}
	groups, err := Assign(e.Map.Servers, e.Map.Groups, size, e.command.Format)
	if err != nil {
		return invalid(err)
	}
	e.Map.Groups = groups
	e.Map.Version++
	e.later(func() { kv.Save(e.tx, kv.Table(mapTag), e.Map) })
	return nil
}

// checkFolderName is strict, since the name is a directory on every member.
func checkFolderName(name string) error {
	if !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) || strings.TrimSpace(name) != name {
		return fmt.Errorf("the folder name %q must be UTF-8, with no control characters and no spaces around it", name)
	}
	return wire.CheckName([]byte(name))
}

func (e *edit) folder(name string) *wire.Folder {
	if e.folders[name] == nil {
		if id := kv.Get(e.tx, named(folderTag, name)); id != nil {
			e.folders[name] = &wire.Folder{Id: kv.LastNumber(id), Name: name}
		}
	}
	return e.folders[name]
}

func (e *edit) createFolder(name string) (string, error) {
	if err := e.checkFreeName(name); err != nil {
		return "", err
	}
	shards := e.clusterMap.Groups[1:]
	shard := shards[e.state.Totals.Folders%uint64(len(shards))].Id
	e.state.Totals.Folders++
	folder := &wire.Folder{Id: wire.FolderID(shard, e.clusterMap.Restore.GetFolderBase()+uint32(e.state.Totals.Folders)), Name: name}
	if e.command.Format >= formats.DrawnIDs {
		folder.Id = e.drawFolderID(shard, name)
	}
	e.folders[name], e.created = folder, append(e.created, folder)
	e.later(func() { e.nameFolder(folder.Id, name) })
	return fmt.Sprintf("create folder %q", name), nil
}

// drawFolderID does not count, since servers that go back would count again, and devices would send a lost folder's files into the new one.
func (e *edit) drawFolderID(shard uint32, name string) uint64 {
	for sum := wire.Sum(fmt.Append(nil, e.command.TimeNs, e.command.Change.Id, name)); ; sum = wire.Sum(sum[:]) {
		id := wire.FolderID(shard, binary.BigEndian.Uint32(sum[:]))
		if !e.drawn[id] && kv.Get(e.tx, FolderNameKey(id)) == nil {
			e.drawn[id] = true
			return id
		}
	}
}

func (e *edit) device(name string) *wire.Device {
	if e.devices[name] == nil {
		if device := loadDevice(e.tx, name); device != nil {
			e.devices[name] = device
		}
	}
	return e.devices[name]
}

// addDevice also gives a name a new token, which ends its earlier key or token.
func (e *edit) addDevice(added *wire.Device) (string, error) {
	if err := identity.CheckName(added.Name); err != nil {
		return "", invalid(err)
	}
	if len(added.PublicKey)+len(added.TokenKey) != ed25519.PublicKeySize || len(added.PublicKey) != 0 && len(added.TokenKey) != 0 || added.Revoked {
		return "", rpc.Errorf(rpc.Invalid, "the device %s needs either a token's key or its own", added.Name)
	}
	old := e.device(added.Name)
	action, keep := "add device "+added.Name, e.command.Change.Keep
	kept := old
	returns := e.command.Format >= formats.Returns && keep == wire.Change_RETURNING
	same := returns || e.command.Format >= formats.Inheritance && keep == wire.Change_ALL
	switch {
	case same && old == nil:
		return "", rpc.Errorf(rpc.NotFound, "there is no device %q", added.Name)
	case returns && !e.isKeyOf(old, e.command.Change.ProvenKeys):
		return "", rpc.Errorf(rpc.Invalid, "the name %s may be another machine's, since this one has not shown its key: upgrade vouch here, or ask an administrator for a token", added.Name)
	case returns && old.Revoked:
		kept = nil
		e.later(func() { e.forgetGrants(added.Name) })
	case same:
		action += " again, keeping its folders"
	case enrolled(old):
		return "", rpc.Errorf(rpc.Exists, "the device %s is already enrolled: revoke it first to reuse its name, or add --keep if it is the same device", added.Name)
	case e.command.Format >= formats.Inheritance && old != nil && !keeps(keep, old):
		kept = nil
		e.later(func() { e.forget(added.Name) })
	case old == nil: // A history that was lost may have frozen another of this name.
		e.later(func() { e.decide(&wire.Restriction{Device: added.Name, Kind: wire.Restriction_FREEZE}, false) })
	}
	if e.command.Format >= formats.Inheritance {
		added = added.CloneVT()
		added.AddedBy = e.command.Actor
	}
	if e.command.Format >= formats.Leavers {
		added.InvitedNs = e.command.TimeNs
	}
	if e.command.Format >= formats.Web {
		added.Browser = nil
	}
	if returns {
		added.FormerKey = e.command.Change.ProvenKeys[0]
	}
	if e.command.Format >= formats.People {
		whose, err := e.own(added, kept)
		if action += whose; err != nil {
			return "", err
		}
	}
	e.replaceDevice(old, added)
	return action, nil
}

func (e *edit) revoke(name string) (string, error) {
	old := e.device(name)
	if old == nil {
		return "", rpc.Errorf(rpc.NotFound, "there is no device %q", name)
	}
	e.replaceDevice(old, &wire.Device{Name: name, PublicKey: old.PublicKey, FormerKey: old.FormerKey, Revoked: true, UserId: old.UserId, FarmToken: old.FarmToken, Browser: old.Browser})
	e.later(func() { e.endLinks(name) })
	return "revoke device " + name, nil
}

// replaceDevice records the end of a key as its revocation, which a restore must not forget.
func (e *edit) replaceDevice(old, device *wire.Device) {
	recount(e.state.Totals, old, device)
	e.devices[device.Name] = device
	e.later(func() { kv.Save(e.tx, named(deviceTag, device.Name), device) })
	endsName := device.Revoked && e.command.Format >= formats.Leavers
	if enrolled(old) && (device.Revoked || !bytes.Equal(old.PublicKey, device.PublicKey)) {
		e.later(func() {
			e.decide(&wire.Restriction{Device: old.Name, Kind: wire.Restriction_REVOCATION, Key: old.PublicKey, EndsName: endsName}, true)
		})
	} else if old.Invited() && !bytes.Equal(old.TokenKey, device.TokenKey) {
		e.later(func() { e.logEndOfToken(old, endsName) })
	}
}
