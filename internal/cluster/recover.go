package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"vouch/internal/clock"
	"vouch/internal/health"
	"vouch/internal/meta/replica/consensus"
	"vouch/internal/wire"
)

const (
	// A gateway has heard of a change to devices' access within this time, or has withdrawn its commits.
	gatewayLease    = 6 * time.Second
	recoveryTimeout = 2 * time.Minute
)

// Recover makes the stopped groups go on with the servers that answer, and tells of its steps. It may be repeated.
// The control group goes first, so that no shard takes a device's queued work before that device knows to check it.
// It admits no device until the decisions on access have been repeated.
func (a *Admin) Recover(ctx context.Context, tell func(string)) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	var statuses []*wire.MetaStatus
	var err error
	insist(ctx, func() bool { // What only an absent server holds will be lost.
		statuses, err = a.Meta.Status(ctx)
		return !slices.ContainsFunc(statuses, absent)
	})
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	stopped := leaderless(a.Meta.Map(), statuses)
	switch {
	case len(stopped) > 0:
	case a.isUnvouched(ctx):
		return a.Meta.Record(ctx, &wire.AuditNote{Action: "go on without the block servers' word, accepting loss", GoingBack: true})
	case a.isClosed(ctx):
	case a.owesRepeat(ctx):
		return nil
	default:
		return errors.New("no group is waiting for a missing disk; see 'vouch admin cluster status'")
	}
	var remaining []string
	for _, status := range statuses {
		if absent(status) {
			tell(fmt.Sprintf("%s is left out: %s", status.Server, status.Problem))
		} else {
			remaining = append(remaining, status.Server)
		}
	}
	if slices.Contains(stopped, wire.ControlGroup) {
		if err := a.override(ctx, &wire.RaftOverride{Servers: remaining, Groups: stopped[:1], Closes: true}); err != nil {
			return err
		}
		tell("The control group goes on.")
		stopped = stopped[1:]
	}
	all, _, _, err := a.gatherDecisions(ctx, nil) // Repeat reports each failure that is passed over here.
	if err == nil {
		err = a.repeatRestrictions(ctx, all, "", tell)
	}
	if err != nil && a.isClosed(ctx) {
		return fmt.Errorf("no device gets in until lost revocations have been repeated, so run this again: %w", err)
	}
	_, _ = a.repeatSignIn(ctx, all), a.repeatRemovals(ctx, all, tell)
	note := &wire.AuditNote{Action: "recover metadata, accepting loss, with " + strings.Join(remaining, ", "), GoingBack: len(stopped) > 0, Reopens: true}
	if err := a.Meta.Record(ctx, note); err != nil || len(stopped) == 0 {
		return err
	}
	clock.Sleep(ctx, gatewayLease)
	return a.override(ctx, &wire.RaftOverride{Servers: remaining, Groups: stopped})
}

// isClosed is true in doubt.
func (a *Admin) isClosed(ctx context.Context) bool {
	overview, err := a.Meta.Overview(ctx)
	return err != nil || overview.Alarms.GetClosed()
}

// owesRepeat reports a recovery that no Repeat has yet followed to its end.
func (a *Admin) owesRepeat(ctx context.Context) bool {
	overview, _ := a.Meta.Overview(ctx) // The alarm then stays.
	return overview.GetAlarms().GetUnrepeated()
}

// isUnvouched tries a change that does nothing.
func (a *Admin) isUnvouched(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	err := a.Meta.OrderWipes(ctx, nil)
	return err != nil && strings.Contains(err.Error(), wire.Unvouched)
}

func absent(status *wire.MetaStatus) bool { return len(status.Groups) == 0 && status.Problem != "" }

// insist tries for a few seconds, since a server may be starting, or a step away from this directory in a rotation.
func insist(ctx context.Context, try func() (done bool)) {
	const patience, pause = 3 * time.Second, 200 * time.Millisecond
	for began := time.Now(); ; {
		if late := time.Since(began) > patience; try() || late || !clock.Sleep(ctx, pause) {
			return
		}
	}
}

// override fails unless each of the groups has a leader before the request lapses.
func (a *Admin) override(ctx context.Context, request *wire.RaftOverride) error {
	const patience, pause = consensus.OverrideTicks*consensus.TickInterval + 3*time.Second, 200 * time.Millisecond
	for _, name := range request.Servers {
		server, err := a.Meta.Server(name)
		if err == nil {
			insist(ctx, func() bool {
				_, err = wire.OverrideRestartGate.Do(ctx, server, request)
				return err == nil
			})
		}
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	for began := time.Now(); ; clock.Sleep(ctx, pause) {
		late := time.Since(began) > patience
		statuses, err := a.Meta.Status(ctx)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		stopped := slices.DeleteFunc(leaderless(a.Meta.Map(), statuses), func(id uint32) bool { return !slices.Contains(request.Groups, id) })
		if len(stopped) == 0 {
			return nil
		} else if late {
			return fmt.Errorf("groups %v are still stopped: each needs a majority of its servers running, and one of those with its disk; see 'vouch admin cluster status'", stopped)
		}
	}
}

func leaderless(m *wire.ClusterMap, statuses []*wire.MetaStatus) (groups []uint32) {
	for _, group := range m.Groups {
		if health.LeaderView(group.Id, statuses).Leader == "" {
			groups = append(groups, group.Id)
		}
	}
	return groups
}
