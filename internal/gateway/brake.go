package gateway

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"vouch/internal/brake"
	"vouch/internal/gateway/harm"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// Changes implements harm.Access.
func (a *access) Changes() uint64 { return a.changes }

// Grants implements harm.Access.
func (a *access) Grants() []*wire.Grant { return a.grants }

// recallHarm returns nil if a commit has nothing to wait for.
func (s *Server) recallHarm(d *device, aboutTo bool) <-chan struct{} {
	a := d.current()
	if a == nil {
		return nil
	}
	return d.harm.Recall(s.life, a, aboutTo, func(ctx context.Context, folder uint64) (*wire.Brake, error) {
		reply, err := s.meta.Brake(ctx, &wire.BrakeRequest{Folder: folder, Device: d.peer.Name})
		if reply.GetStop() != nil {
			return &wire.Brake{Used: brake.Whole, LastNs: s.cfg.Clock().UnixNano()}, err
		}
		return &wire.Brake{Used: reply.GetUsed(), LastNs: reply.GetUsedNs()}, err
	})
}

// propose adds to a commit what the brake needs, and gives it to the shard.
func (s *Server) propose(ctx context.Context, d *device, used map[uint64]int64, commit *wire.ShardCommit) (*wire.ShardCommitReply, error) {
	commit.Looks = s.looks.Of(commit.Ops)
	if recalled := s.recallHarm(d, harm.Doubtful(commit)); recalled != nil {
		<-recalled
	}
	defer d.harm.TakeTurn(commit)()
	now := s.cfg.Clock().UnixNano()
	commit.BrakeUsed = d.harm.Elsewhere(commit.Folder, d.changes.Load(), now, used)
	reply, err := s.meta.Commit(ctx, commit)
	if counted := reply.GetBrake(); brake.Stopped(counted) {
		d.harm.Note(commit.Folder, brake.Whole, now)
		action := fmt.Sprintf("stop device %s in %q for %s, after %d got through", d.peer.Name, d.folderName(commit.Folder), brake.Deed(counted), brake.Through(counted))
		s.audit(ctx, "", action)
	} else if counted != nil {
		d.harm.Note(commit.Folder, counted.Used, now)
	}
	return reply, err
}

// voidTicket passes on a commit's failure. A refusal that its person may answer with a discard is told only once no earlier copy can be taken.
func (s *Server) voidTicket(ctx context.Context, d *device, request *wire.CommitRequest, failure error) error {
	if why := wire.DeferralIn(failure); why == nil || why.Reason == wire.Frozen || request.Ticket == nil {
		return failure
	}
	_, err := s.meta.Brake(ctx, &wire.BrakeRequest{Folder: request.Folder, Device: d.peer.Name, VoidTicket: true})
	return cmp.Or(err, failure)
}

func (d *device) folderName(id uint64) string {
	grants := d.access.Load().grants
	if i := slices.IndexFunc(grants, func(g *wire.Grant) bool { return g.Folder.Id == id }); i >= 0 {
		return grants[i].Folder.Name
	}
	return fmt.Sprint(id)
}

// audit outlasts a device that hangs up. If it is about a decision, every gateway forgets what it knew of that device's brakes.
func (s *Server) audit(ctx context.Context, decided, action string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lease)
	defer cancel()
	if err := s.meta.NoteAbout(ctx, decided, action); err != nil {
		s.log.Error("cannot write to the audit log", "action", action, "error", err)
	}
}

// decideBrake takes the word of a stopped device's person. A frozen one may only discard.
func (s *Server) decideBrake(ctx context.Context, c *session, request *wire.BrakeRequest) (*wire.BrakeReply, error) {
	deed := map[wire.BrakeRequest_Verb]string{wire.BrakeRequest_APPROVE: "approves", wire.BrakeRequest_DISCARDED: "has discarded"}[request.Verb]
	if deed == "" && request.Verb != wire.BrakeRequest_ASK {
		return nil, rpc.Errorf(rpc.Denied, "only an administrator may do that")
	}
	d := c.device
	if request.Verb == wire.BrakeRequest_APPROVE {
		if err := s.permits(d, request.Folder, wire.Permission_WRITE); err != nil {
			return nil, err
		}
	}
	if len(request.Withdrawn) > 0 {
		if err := s.permits(d, request.Folder, wire.Permission_READ); err != nil {
			return nil, err
		}
	}
	reply, err := s.meta.Brake(ctx, &wire.BrakeRequest{
		Folder: request.Folder, Verb: request.Verb, Device: d.peer.Name, StopNs: request.StopNs, ApprovedNs: request.ApprovedNs, Withdrawn: request.Withdrawn,
	})
	if deed != "" && reply.GetStop() != nil {
		d.harm.Note(request.Folder, 0, 0)
		s.audit(ctx, d.peer.Name, fmt.Sprintf("device %s %s its braked changes in %q", d.peer.Name, deed, d.folderName(request.Folder)))
	}
	// The stop is over if this is the request's second try.
	if began := cmp.Or(reply.GetStop().GetBeganNs(), request.BeganNs); err == nil && request.Verb == wire.BrakeRequest_DISCARDED && began != 0 {
		s.implicate(ctx, d, &wire.Brake{Folder: request.Folder, Device: d.peer.Name, BeganNs: began}, reply)
	}
	return reply, err
}

// implicatePatience keeps a shard that is down from holding up a discard in another.
const implicatePatience = 3 * time.Second

// implicate outlasts a device that hangs up, since its stop is over by then.
func (s *Server) implicate(ctx context.Context, d *device, stop *wire.Brake, reply *wire.BrakeReply) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), implicatePatience)
	defer cancel()
	var folders []*wire.Folder
	for _, grant := range d.access.Load().grants {
		folders = append(folders, grant.Folder)
	}
	damage, err := s.meta.Implicate(ctx, stop, folders)
	reply.Damage, reply.DamageUnknown = damage, err != nil
}
