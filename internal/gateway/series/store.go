package series

import (
	"context"
	"slices"

	"vouch/internal/wire"
)

// AwaitBlocks returns once the commit may be stored, which is after any earlier one that carries a
// block that it needs, such as the base of a patch. It returns those blocks.
func (m *Member) AwaitBlocks(ctx context.Context, needs func(wire.Hash) bool) (carried []wire.Hash, _ error) {
	s := m.series
	s.mu.Lock()
	defer s.mu.Unlock()
	if arrived := func() bool { return m.doomed() || !slices.Contains(m.earlier(), nil) }; !arrived() {
		ctx, cancel := context.WithTimeoutCause(ctx, gapPatience, ErrOutOfTurn)
		defer cancel()
		if err := m.await(ctx, arrived); err != nil {
			return nil, err
		}
	}
	var carriers []*Member
	for _, earlier := range m.earlier() {
		if earlier == nil {
			continue
		}
		for _, block := range earlier.carries {
			if hash := wire.Hash(block.Hash); needs(hash) {
				carried, carriers = append(carried, hash), append(carriers, earlier)
			}
		}
	}
	pointless := func() bool { return m.doomed() && !s.resumable }
	err := m.await(ctx, func() bool {
		return pointless() || !slices.ContainsFunc(carriers, func(carrier *Member) bool { return !carrier.stored && !carrier.left })
	})
	if err == nil && pointless() {
		err = ErrOutOfTurn
	}
	return carried, err
}

// Stored says that the commit's own blocks are on the servers, and whether it lacks others.
func (m *Member) Stored(lacking bool) {
	m.series.mu.Lock()
	defer m.series.mu.Unlock()
	m.stored, m.lacking = true, lacking
	m.series.notify()
}
