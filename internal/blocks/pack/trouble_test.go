package pack

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAWriteThatHangsIsTrouble(t *testing.T) {
	r := newRig(t, 1)
	r.put(r.block(100, 1))
	hung, done := &r.lanes[smallLane], make(chan error)
	hung.lock()
	block := r.block(100, 1)
	go func() { _, err := r.Put([]Block{block}); done <- err }()
	require.Eventually(t, func() bool { return !hung.latest.Load().ended }, time.Minute, time.Millisecond)
	require.NoError(t, r.Trouble())
	r.date = r.date.Add(2 * stuckAfter)
	require.ErrorContains(t, r.Trouble(), "has not finished a write")
	hung.unlock()
	require.NoError(t, <-done)
	require.NoError(t, r.Trouble())
}
