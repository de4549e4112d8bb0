package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A device comes and goes under its shard's lock, so whatever it waited for would hold up that shard's news.
func TestAChangeOfInterestWaitsForNoCommitOrPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r relay
		r.init(nil)
		r.mu.Lock()
		r.peersMu.Lock()
		r.setInterest(1, true)
		r.setInterest(2, true)
		r.setInterest(1, false)
		r.peersMu.Unlock()
		r.mu.Unlock()
		time.Sleep(3 * interestPause)
		r.setInterest(3, true)
		time.Sleep(2 * interestPause)
		synctest.Wait()
		require.Equal(t, map[uint64]struct{}{2: {}, 3: {}}, r.ours)
		require.Nil(t, r.untold)
	})
}

func TestDevicesCanBeSentAwayWhileOthersQueueToLeave(t *testing.T) {
	r := roster{devices: map[string][]*device{}}
	staying, leaving := &session{device: new(device)}, &session{device: new(device)}
	r.all.Store(staying, nil)
	r.all.Store(leaving, nil)
	r.leave(leaving)
	r.mu.Lock()
	defer r.mu.Unlock()
	require.Equal(t, []*session{staying}, r.connections())
}
