package cluster

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"

	"vouch/internal/identity"
	"vouch/internal/wire"
)

// Is reports whether the entry is this administrator's own.
func (a *Admin) Is(admin *wire.Administrator) bool {
	self := a.Dialer.Credentials.Peer()
	return admin.Name == self.Name && bytes.Equal(admin.PublicKey, self.Key)
}

// AddAdmin lists another administrator, and writes their directory at home.
func (a *Admin) AddAdmin(ctx context.Context, name, home string) error {
	if err := cmp.Or(identity.CheckName(name), checkVacant(home)); err != nil {
		return err
	}
	m, err := a.Meta.FetchMap(ctx)
	if err != nil {
		return err
	}
	if err := saveSeeds(home, m.Addresses(identity.Meta)); err != nil {
		return err
	}
	return a.certify(ctx, home, identity.Admin, name, func(admin *wire.Subject) error {
		return a.changeTrust(ctx, &wire.TrustChange{AddAdmin: admin})
	})
}

// RemoveAdmins has every server refuse these administrators, and cancels their unused tokens.
// If they added servers or other administrators, it refuses unless keepAdded says that those may stay.
func (a *Admin) RemoveAdmins(ctx context.Context, names []string, keepAdded bool) error {
	m, err := a.Meta.FetchMap(ctx)
	if err != nil {
		return err
	}
	removal := &wire.AdminRemoval{Names: names}
	if keepAdded {
		removal.KeepAdmins, removal.KeepServers = m.AddedBy(names...)
	}
	return a.changeTrust(ctx, &wire.TrustChange{RemoveAdmins: removal})
}

// repeatRemovals goes by key. What each had added was kept or removed the first time.
func (a *Admin) repeatRemovals(ctx context.Context, all []*wire.Decision, tell func(string)) error {
	m, err := a.Meta.FetchMap(ctx)
	if err != nil {
		return err
	}
	removal := &wire.AdminRemoval{}
	for _, admin := range m.GetTrust().Serving() {
		if len(admin.PublicKey) > 0 && slices.ContainsFunc(all, func(d *wire.Decision) bool { return bytes.Equal(d.RemovedAdmin, admin.PublicKey) }) {
			removal.Names = append(removal.Names, admin.Name)
		}
	}
	if len(removal.Names) == 0 {
		return nil
	}
	removal.KeepAdmins, removal.KeepServers = m.AddedBy(removal.Names...)
	tell("Removing again the administrators " + strings.Join(removal.Names, ", ") + ". 'vouch admin list-admins' shows what they added, which stays.")
	return a.Meta.ChangeTrust(ctx, &wire.TrustChange{RemoveAdmins: removal})
}

func (a *Admin) changeTrust(ctx context.Context, change *wire.TrustChange) error {
	err := a.Meta.ChangeTrust(ctx, change)
	if err == nil && (change.RemoveAdmins != nil || change.Rotate != nil || change.Retire != 0) { // Those end tokens.
		a.keepDecisions(ctx)
	}
	return err
}

// EachDevice visits every device, with what has been heard of it.
func (a *Admin) EachDevice(ctx context.Context, visit func(*wire.Device, *wire.Sighting)) error {
	for request := (&wire.ListRequest{}); ; {
		list, err := a.Meta.Devices(ctx, request)
		if err != nil {
			return err
		}
		for i, device := range list.Devices {
			var seen *wire.Sighting
			if i < len(list.Records) {
				seen = list.Records[i].Sighting
			}
			visit(device, seen)
		}
		if request = (&wire.ListRequest{Page: list.NextPage}); len(list.NextPage) == 0 {
			return nil
		}
	}
}
