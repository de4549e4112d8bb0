package meta

import (
	"cmp"
	"context"
	"slices"
	"time"

	"vouch/internal/clock"
	"vouch/internal/health"
	"vouch/internal/identity"
	"vouch/internal/meta/control"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// checkRemovals refuses to remove servers that a group still needs, since a removed server is cut off at once and for good.
// The map says where groups should be; only the servers know where they are.
func (s *Server) checkRemovals(ctx context.Context, names []string) error {
	const electionTime, pause = 3 * time.Second, 200 * time.Millisecond
	if len(names) == 0 {
		return nil
	}
	m, err := readControl(ctx, s, control.Map)
	if err != nil || !slices.ContainsFunc(names, func(name string) bool { return m.Server(name).GetRole() == string(identity.Meta) }) {
		return err
	}
	for began := time.Now(); ; clock.Sleep(ctx, pause) {
		late := time.Since(began) > electionTime
		statuses, err := s.peers.Status(ctx)
		if err != nil {
			return err
		}
		for _, group := range m.Groups {
			err = cmp.Or(err, checkSpared(group, statuses, names))
		}
		if err == nil || late || ctx.Err() != nil {
			return err
		}
	}
}

// checkSpared says why a group cannot do without some servers. One that has no leader may need any voter: for
// its majority, for its restart gate, or for the only copy of a commit.
func checkSpared(group *wire.Group, statuses []*wire.MetaStatus, names []string) error {
	var claimed, following []string
	for _, status := range statuses {
		for _, g := range status.Groups {
			if g.Group != group.Id {
				continue
			}
			if claimed = append(claimed, g.Voters...); g.Leader != "" && !slices.Contains(names, status.Server) {
				following = append(following, status.Server)
			}
		}
	}
	view := health.LeaderView(group.Id, statuses)
	voters := view.Voters
	if view.Leader == "" {
		if voters = slices.Compact(slices.Sorted(slices.Values(claimed))); len(voters) == 0 {
			return rpc.Errorf(rpc.Invalid, "no server that answers holds group %d, which belongs on %v: start those that are down", group.Id, group.Servers)
		}
	}
	left := slices.DeleteFunc(following, func(name string) bool { return !slices.Contains(voters, name) })
	switch {
	case !slices.ContainsFunc(voters, func(name string) bool { return slices.Contains(names, name) }):
	case view.Leader == "":
		return rpc.Errorf(rpc.Invalid, "group %d is on %v and has stopped, so it may need each of them: start those that are down, or see 'vouch admin cluster recover --help'", group.Id, voters)
	case 2*len(left) <= len(voters):
		return rpc.Errorf(rpc.Invalid, "group %d is still on %v and would lose its majority: start those that are down, or drain first and wait for it to move", group.Id, voters)
	}
	return nil
}
