package series

import (
	"context"
	"slices"

	"vouch/internal/wire"
)

// Proposer gives a commit to its shard, which takes all of it or none.
type Proposer func(context.Context, *wire.ShardCommit) (*wire.ShardCommitReply, error)

// Propose has the commit applied in its turn. A series has one proposal out, so the commits that were stored
// during the last one share the next. After a reply that says to reconfirm it may be called again.
func (m *Member) Propose(ctx context.Context, commit *wire.ShardCommit, propose Proposer) (*wire.ShardCommitReply, error) {
	s := m.series
	s.mu.Lock()
	defer s.mu.Unlock()
	again := m.commit != nil // It goes alone then, since the stamps of those behind it may be the old ones.
	m.commit = commit
	err := m.await(ctx, func() bool { return m.reply != nil || m.doomed() || s.next == m.number })
	switch {
	case m.reply != nil:
		return m.reply, nil
	case err != nil:
		return nil, err
	case m.doomed():
		return nil, ErrOutOfTurn
	}
	group := []*Member{m}
	if !again {
		group = s.ready()
	}
	merged := merge(group)
	s.offered = max(s.offered, s.next+len(group))
	s.mu.Unlock()
	reply, err := propose(ctx, merged)
	s.mu.Lock()
	if err != nil || reply.Reconfirm || reply.Ticket != 0 {
		return reply, err
	}
	outcomes := reply.Outcomes
	for _, member := range group {
		own := len(member.commit.Ops)
		member.reply, outcomes = &wire.ShardCommitReply{Outcomes: outcomes[:own], Unlimited: reply.Unlimited, Brake: reply.Brake, DecidingNs: reply.DecidingNs}, outcomes[own:]
	}
	s.notify()
	s.members, s.next = slices.Delete(s.members, 0, len(group)), s.next+len(group)
	s.notify()
	return m.reply, nil
}

// ready returns the first commit, and those behind it that are stored and fit one proposal with it.
func (s *series) ready() []*Member {
	ops, opBytes := 0, 0
	for i, m := range s.members {
		if m == nil || m.commit == nil {
			return slices.Clone(s.members[:i])
		}
		ops, opBytes = ops+len(m.commit.Ops), opBytes+m.commit.SizeVT()
		if i > 0 && (ops > wire.MaxCommitOps || opBytes > wire.MaxSmallBytes) {
			return slices.Clone(s.members[:i])
		}
	}
	return slices.Clone(s.members)
}

// merge claims no more for any block than its own commit did.
func merge(group []*Member) *wire.ShardCommit {
	first := group[0].commit
	if len(group) == 1 {
		return first
	}
	merged := &wire.ShardCommit{Folder: first.Folder, Device: first.Device, Epoch: first.Epoch, Ticket: first.Ticket}
	for _, m := range group {
		merged.Ops, merged.Unstamped = append(merged.Ops, m.commit.Ops...), append(merged.Unstamped, m.commit.Unstamped...)
		merged.Layered = append(merged.Layered, m.commit.Layered...)
		merged.Epoch, merged.SentNs = min(merged.Epoch, m.commit.Epoch), max(merged.SentNs, m.commit.SentNs)
	}
	return merged
}
