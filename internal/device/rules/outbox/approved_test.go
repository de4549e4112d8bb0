package outbox_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestWhatWaitedAtTheBrakeLeavesWithoutWhatCameLater(t *testing.T) {
	r := newRig(t)
	q := r.folder(1)
	save := func() {
		r.add(q, 1, 0)
		for i, o := range q.Ops {
			o.Position = uint64(i + 1)
		}
	}
	save()
	q.Deferral.Deferred(&wire.Deferral{Reason: wire.Braked})
	save()
	r.RetryDeferred()
	save()
	approved := r.next()
	require.Len(t, approved.Ops, 2)
	r.accept(approved)
	require.Len(t, r.next().Ops, 1)
}
