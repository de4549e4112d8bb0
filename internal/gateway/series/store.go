package series

import (
	"context"
	"slices"

	"vouch/internal/wire"
)

// AwaitEarlier returns once every earlier commit has its room in the gateway. Room is kept until a commit is
// answered, so one that took it out of order could shut out the very commit that it waits for.
// It returns the blocks that this one needs, such as the base of a patch, and that an earlier one carries.
func (m *Member) AwaitEarlier(ctx context.Context, needs func(wire.Hash) bool) (carried []wire.Hash, _ error) {
	m.series.mu.Lock()
	defer m.series.mu.Unlock()
	if arrived := func() bool { return m.doomed() || !slices.Contains(m.earlier(), nil) }; !arrived() {
		ctx, cancel := context.WithTimeoutCause(ctx, gapPatience, ErrOutOfTurn)
		defer cancel()
		if err := m.await(ctx, arrived); err != nil {
			return nil, err
		}
	}
	for _, earlier := range m.earlier() {
		if earlier == nil {
			continue
		}
		for _, block := range earlier.carries {
			if hash := wire.Hash(block.Hash); needs(hash) {
				carried, m.carriers = append(carried, hash), append(m.carriers, earlier)
			}
		}
	}
	return carried, m.awaitUnlessPointless(ctx, func() bool {
		earlier := m.earlier()
		return len(earlier) == 0 || earlier[len(earlier)-1] == nil || earlier[len(earlier)-1].hasRoom
	})
}

// AwaitBlocks says that the commit has its room, and returns once the blocks that AwaitEarlier named are stored.
func (m *Member) AwaitBlocks(ctx context.Context) error {
	m.series.mu.Lock()
	defer m.series.mu.Unlock()
	m.hasRoom = true
	m.series.notify()
	return m.awaitUnlessPointless(ctx, func() bool {
		return !slices.ContainsFunc(m.carriers, func(carrier *Member) bool { return !carrier.stored && !carrier.left })
	})
}

func (m *Member) awaitUnlessPointless(ctx context.Context, until func() bool) error {
	pointless := func() bool { return m.doomed() && !m.series.resumable }
	err := m.await(ctx, func() bool { return pointless() || until() })
	if err == nil && pointless() {
		return ErrOutOfTurn
	}
	return err
}

// Stored says that the commit's own blocks are on the servers, and whether it lacks others.
func (m *Member) Stored(lacking bool) {
	m.series.mu.Lock()
	defer m.series.mu.Unlock()
	m.stored, m.lacking, m.carriers = true, lacking, nil
	m.series.notify()
}
