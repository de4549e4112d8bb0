package control

import (
	"cmp"
	"fmt"
	"strings"

	"vouch/internal/access"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// A grantee is whoever can be given a folder: a device's name, user:ID or group:ID. No device's name has a colon.
// A device's folders are worked out when it asks, so a grant to a group is one key, however large the group.

func granteeOf(kind wire.Party_Kind, id uint64) string {
	return fmt.Sprintf("%s:%016x", access.Word(kind), id)
}

func grantee(party *wire.Party) string { return granteeOf(party.Kind, party.Id) }

func isDevice(grantee string) bool { return !strings.Contains(grantee, ":") }
func isGroup(grantee string) bool  { return strings.HasPrefix(grantee, "group:") }

func partyNameKey(party *wire.Party) kv.Key {
	return named(partyNameTag, strings.ToLower(access.Who(party)))
}

// partsKey begins the keys of a user's devices, or of a group's users and nodes.
func partsKey(whole string) kv.Key { return kv.Table(partTag).Name(whole) }

// wholesKey begins those of the same links, seen from the other end.
func wholesKey(part string) kv.Key { return kv.Table(wholeTag).Name(part) }

func linked(r kv.Reader, part, whole string) bool {
	return kv.Get(r, wholesKey(part).Raw([]byte(whole))) != nil
}

func namesUnder(r kv.Reader, prefix kv.Key) (names []string) {
	kv.Scan(r, prefix, prefix.End(), func(key, _ []byte) bool {
		names = append(names, string(key[len(prefix):]))
		return true
	})
	return names
}

// granteesOf returns all whose grants count for one: itself, its person and their groups.
func granteesOf(r kv.Reader, part string) []string {
	all := []string{part}
	if !isGroup(part) {
		for _, whole := range namesUnder(r, wholesKey(part)) {
			all = append(all, granteesOf(r, whole)...)
		}
	}
	return all
}

// devicesOf is the reverse of granteesOf.
func devicesOf(r kv.Reader, whole string) (devices []string) {
	if isDevice(whole) {
		return []string{whole}
	}
	for _, part := range namesUnder(r, partsKey(whole)) {
		devices = append(devices, devicesOf(r, part)...)
	}
	return devices
}

func loadParty(r kv.Reader, grantee string) *wire.Party {
	return kv.Load[wire.Party](r, named(partyTag, grantee))
}

// findParty takes one as a request names it.
func findParty(r kv.Reader, ref *wire.Party) (*wire.Party, error) {
	ref = cmp.Or(ref, &wire.Party{})
	who := grantee(ref)
	if ref.Id == 0 {
		who = string(kv.Get(r, partyNameKey(ref)))
	}
	if party := loadParty(r, who); party != nil {
		return party, nil
	}
	return nil, rpc.Errorf(rpc.NotFound, "there is no %s %q", access.Word(ref.Kind), ref.Name)
}

// owner returns nil for a device that is nobody's. It also names the person in the device.
func owner(r kv.Reader, device *wire.Device) (user *wire.Party) {
	if device.UserId != 0 {
		user = loadParty(r, granteeOf(wire.Party_USER, device.UserId))
		device.User = user.GetName()
	}
	return user
}

// nameOf returns a grantee as people write it.
func nameOf(r kv.Reader, grantee string) string {
	if access.ParseWho(grantee) == nil {
		return grantee
	}
	return access.Who(loadParty(r, grantee))
}

// Parties lists users or groups.
func Parties(r kv.Reader, request *wire.PartiesRequest) (_ *wire.PartyList, err error) {
	defer kv.Catch(&err)
	paging := cmp.Or(request.List, &wire.ListRequest{})
	prefix := partyNameKey(&wire.Party{Kind: request.Kind, Name: paging.Prefix})
	read := func(_, who []byte) *wire.Party { return loadParty(r, string(who)) }
	if request.Of != nil {
		of, err := findParty(r, request.Of)
		if err != nil {
			return nil, err
		}
		links, kind := wholesKey(grantee(of)), "group:"
		if of.Kind == wire.Party_GROUP {
			links, kind = partsKey(grantee(of)), "user:"
		}
		prefix, read = links.Raw([]byte(kind)), func(key, _ []byte) *wire.Party { return loadParty(r, string(key[len(links):])) }
	}
	parties, next := list(r, paging, prefix, ascending, read)
	return &wire.PartyList{Parties: parties, NextPage: next}, nil
}

// Party describes a user or a group.
func Party(r kv.Reader, ref *wire.Party) (_ *wire.PartyDetail, err error) {
	defer kv.Catch(&err)
	party, err := findParty(r, ref)
	if err != nil {
		return nil, err
	}
	detail := &wire.PartyDetail{Party: party, Grants: grantsTo(r, grantee(party))}
	if party.Kind == wire.Party_USER {
		if last := lastDecision(r, disablingOf(party)); party.Disabled && last != nil && last.Permission == wire.Permission_NONE {
			detail.Deactivated, detail.Overruled = last.ByProvider, !last.ByProvider && kv.Get(r, ceilingKey(last)) != nil
		}
		for _, name := range devicesOf(r, grantee(party)) {
			device := loadDevice(r, name)
			device.User, detail.Devices = party.Name, append(detail.Devices, device)
			for _, grant := range grantsTo(r, name) {
				if !device.Revoked {
					detail.DeviceGrants = append(detail.DeviceGrants, &wire.DeviceGrant{Device: name, Grant: grant})
				}
			}
		}
	}
	return detail, nil
}
