package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"vouch/internal/blocks/placement"
	"vouch/internal/clock"
	"vouch/internal/identity"
	"vouch/internal/node"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// AddServer writes a new server's directory at home and puts it on the map.
// Work moves to it once it is started.
func (a *Admin) AddServer(ctx context.Context, server ServerPlan, home string) error {
	if err := server.check(home); err != nil {
		return err
	}
	m, err := a.Meta.FetchMap(ctx)
	if err != nil {
		return err
	}
	if err := a.checkSite(ctx, server.Site); err != nil {
		return err
	}
	return a.certify(ctx, home, server.Role, server.Name, func(subject *wire.Subject) error {
		entry := server.entry()
		entry.PublicKey, entry.Zone = subject.PublicKey, zoneAmong(m.Servers, entry)
		if old := m.Server(server.Name); old != nil && !bytes.Equal(old.PublicKey, entry.PublicKey) {
			return rpc.Errorf(rpc.Exists, "the cluster already has a server named %s", server.Name)
		}
		// Without one here, a metadata server fetches the signing key from its peers.
		if err := server.write(home, a.signingKey(), m.Addresses(identity.Meta)); err != nil {
			return err
		}
		if m.Restore != nil && server.Role == identity.Meta {
			if err := node.SaveRestore(home, m.Restore.Number); err != nil {
				return err
			}
		}
		return a.changeServers(ctx, &wire.Change{PutServers: []*wire.Server{entry}})
	})
}

func (a *Admin) checkSite(ctx context.Context, name string) error {
	if name == "" {
		return nil
	}
	list, err := a.Meta.Sites(ctx)
	if err == nil && !slices.ContainsFunc(list.Sites, func(listed *wire.ListedSite) bool { return listed.Site.Name == name }) {
		return rpc.Errorf(rpc.NotFound, "there is no site %q: name it first, with `vouch admin site add`", name)
	}
	return err
}

// SetServerState starts or stops moving work off a server.
func (a *Admin) SetServerState(ctx context.Context, name string, state wire.Server_State) error {
	server, err := a.server(ctx, name)
	if err != nil {
		return err
	}
	server = server.CloneVT()
	server.State = state
	if state == wire.Server_DRAINING && leavesOneZone(placement.New(a.Meta.Map()), name) {
		return fmt.Errorf("without %s and those being drained, every block would be in one zone: first add a server in another, or remove those that are drained", name)
	}
	return a.changeServers(ctx, &wire.Change{PutServers: []*wire.Server{server}})
}

// leavesOneZone reports a drain that could never end.
func leavesOneZone(layout *placement.Layout, name string) bool {
	staying := slices.DeleteFunc(slices.Clone(layout.Servers), func(s *wire.Server) bool { return s.Name == name || s.State != wire.Server_ACTIVE })
	return placement.Has(layout.Servers, name) && layout.Huddled(staying)
}

// RemoveServer takes a server off the map, which makes everyone refuse it.
// Unless it is dead, it must have been drained,
// so that removing it costs no copy of anything.
func (a *Admin) RemoveServer(ctx context.Context, name string, dead bool) error {
	if !dead {
		if left, err := a.LeftToDrain(ctx, name); err != nil {
			return fmt.Errorf("%w; if it is gone for good, add --dead", err)
		} else if left != "" {
			return fmt.Errorf("%s still holds %s; drain it first", name, left)
		}
	}
	server, _ := a.server(ctx, name) // The change meets the same error.
	if err := a.changeServers(ctx, &wire.Change{RemoveServers: []string{name}}); err != nil || !dead || server.GetRole() != string(identity.Meta) {
		return err
	}
	return a.awaitVotesGone(ctx, name)
}

// awaitVotesGone waits for the groups to drop a removed server. Until then a restart of another would stop them.
func (a *Admin) awaitVotesGone(ctx context.Context, name string) error {
	const patience, pause = 30 * time.Second, 200 * time.Millisecond
	for began := time.Now(); ; clock.Sleep(ctx, pause) {
		held, err := a.groupsHeld(ctx, name)
		if err == nil && held == 0 {
			return nil
		} else if time.Since(began) > patience || ctx.Err() != nil {
			return errors.Join(fmt.Errorf("%s is off the map, but groups may still count its vote: keep the other metadata servers running until `cluster status` names no group", name), err)
		}
	}
}

// LeftToDrain describes what a server still holds, or is empty if nothing.
func (a *Admin) LeftToDrain(ctx context.Context, name string) (string, error) {
	server, err := a.server(ctx, name)
	if err != nil {
		return "", err
	}
	count, what := 0, ""
	switch identity.Role(server.Role) {
	case identity.Block:
		status, err := a.Blocks.Status(ctx, server, &wire.BlockStatusRequest{})
		if err != nil {
			return "", err
		}
		count, what = int(status.Copies), "copies of blocks"
		if status.CopiesWithoutRoom > 0 {
			what += ", for which the others have too little room outside their reserves"
		}
	case identity.Meta:
		if count, err = a.groupsHeld(ctx, name); err != nil {
			return "", err
		}
		what = "metadata replicas"
	}
	if count == 0 {
		return "", nil
	}
	return fmt.Sprintf("%d %s", count, what), nil
}

// groupsHeld counts the groups whose leader does not say that it has let name go.
// A drain moves leaders too, so a group that has none is given time to choose one.
func (a *Admin) groupsHeld(ctx context.Context, name string) (int, error) {
	const patience, pause = 10 * time.Second, 100 * time.Millisecond
	holds, groups := map[uint32]bool{}, len(a.Meta.Map().GetGroups())
	for began := time.Now(); len(holds) < groups && time.Since(began) < patience; clock.Sleep(ctx, pause) {
		statuses, err := a.Meta.Status(ctx)
		if err != nil {
			return 0, err
		}
		for _, status := range statuses {
			for _, group := range status.Groups {
				if group.Leader == status.Server {
					holds[group.Group] = slices.Contains(group.Voters, name)
				}
			}
		}
	}
	maps.DeleteFunc(holds, func(_ uint32, held bool) bool { return held })
	return groups - len(holds), nil
}

func (a *Admin) server(ctx context.Context, name string) (*wire.Server, error) {
	m, err := a.Meta.FetchMap(ctx)
	if err != nil {
		return nil, err
	}
	if server := m.Server(name); server != nil {
		return server, nil
	}
	return nil, fmt.Errorf("the cluster has no server named %q", name)
}

// changeServers reads the map again, since the change may have taken the last of the seeds.
func (a *Admin) changeServers(ctx context.Context, change *wire.Change) error {
	if err := a.Change(ctx, change); err != nil {
		return err
	}
	_, err := a.Meta.FetchMap(ctx)
	if err == nil {
		err = a.refreshSeeds()
	}
	if err != nil { // The change stands, so the command has not failed.
		slog.Warn("cannot bring the metadata servers in "+adminFile+" up to date", "error", err)
	}
	return nil
}
