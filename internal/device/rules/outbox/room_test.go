package outbox_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/outbox"
	"vouch/internal/wire"
)

func TestWhatFitsGoesWithoutALaterSaveThatDoesNot(t *testing.T) {
	const saves = 100
	for _, fitting := range []int{0, 1, 37, saves - 1} {
		r := newRig(t)
		q := r.folder(1)
		for range saves {
			r.add(q, 10, 0)
		}
		commits := 0
		for request := r.next(); request != nil; request = r.next() {
			if commits++; request.Ops[len(request.Ops)-1].File < q.Ops[fitting].Op.File {
				r.accept(request)
			} else {
				q.Deferral.Deferred(&wire.Deferral{Reason: wire.OverQuota})
				r.Finish(request, nil)
			}
			require.Less(t, commits, 40)
		}
		for i, s := range q.Ops {
			require.Equal(t, i < fitting, s.State == outbox.Answered)
		}
		require.True(t, q.Deferral.Resting())
	}
}
