package outbox_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/outbox"
	"vouch/internal/testbed/known"
	"vouch/internal/wire"
)

// addInPlace queues a save, and gives each op a position.
func (r *rig) addInPlace(q *outbox.Queue[*save]) {
	r.add(q, 1, 0)
	for i, o := range q.Ops {
		o.Position = uint64(i + 1)
	}
}

func TestWhatWaitedAtTheBrakeLeavesWithoutWhatCameLater(t *testing.T) {
	r := newRig(t)
	q := r.folder(1)
	r.addInPlace(q)
	q.Deferral.Deferred(&wire.Deferral{Reason: wire.Braked})
	r.addInPlace(q)
	r.RetryDeferred()
	r.addInPlace(q)
	approved := r.next()
	require.Len(t, approved.Ops, 2)
	r.accept(approved)
	require.Len(t, r.next().Ops, 1)
}

func TestNothingFollowsWhatWasApprovedBeforeItsAnswer(t *testing.T) {
	r := newRig(t)
	q := r.orderedFolder(1)
	r.addInPlace(q)
	q.Deferral.Deferred(&wire.Deferral{Reason: wire.Braked})
	r.RetryDeferred()
	q.Deferral.Released()
	r.addInPlace(q)
	require.Len(t, r.next().Ops, 1)
	var fault error
	if r.next() != nil {
		fault = errors.New("a later change left, and can stop the device before the approved one is taken")
	}
	known.Fails(t, "a later change left", fault)
}
