package cluster

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"vouch/internal/access"
	"vouch/internal/wire"
)

// checkedRemovals bounds the questions that follow one command.
const checkedRemovals = 100

// RemoveMembers ends some grants, and warns of those devices and people who still have the folder by another.
func (a *Admin) RemoveMembers(ctx context.Context, folder string, members []string) error {
	change := &wire.Change{}
	for _, who := range members {
		change.Memberships = append(change.Memberships, &wire.Membership{Folder: folder, Device: who})
	}
	if err := a.Change(ctx, change); err != nil {
		return err
	}
	for _, who := range members[:min(len(members), checkedRemovals)] {
		if warning := a.StillHas(ctx, folder, who); warning != "" {
			a.Warn(warning)
		}
	}
	return nil
}

// StillHas returns a warning if someone whose grant has ended has the folder by another.
func (a *Admin) StillHas(ctx context.Context, folder, who string) string {
	if route := a.routeTo(ctx, folder, who); route != "" {
		return fmt.Sprintf("%s still has %q, through %s.", who, folder, route)
	}
	return ""
}

// routeTo is empty unless a device or a user is known to have a folder.
func (a *Admin) routeTo(ctx context.Context, folder, who string) string {
	if ref := access.ParseWho(who); ref != nil {
		party, _ := a.Party(ctx, ref)
		var routes []string
		for _, g := range party.Grants {
			if g.Folder.Name == folder && g.Through != "" {
				routes = append(routes, "group:"+g.Through)
			} else if g.Folder.Name == folder && g.Device != "" {
				routes = append(routes, "the device "+g.Device)
			}
		}
		return strings.Join(routes, " and ")
	}
	reply, _ := a.Meta.Access(ctx, &wire.AccessRequest{Device: who})
	switch {
	case !slices.ContainsFunc(reply.GetGrants(), func(g *wire.Grant) bool { return g.Folder.Name == folder }):
		return ""
	case reply.Device.User != "":
		return "user:" + reply.Device.User
	}
	return "its farm's group"
}
