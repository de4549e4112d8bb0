package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSmallBacklogsGoFirstButCannotStarveLargeOnes(t *testing.T) {
	var l line[rune]
	for _, name := range "AB" {
		l.add(name, 4<<20)
	}
	for _, name := range "abcdefghij" {
		l.add(name, smallBacklog-callBytes)
	}
	var order []rune
	for name, ok := l.next(); ok; name, ok = l.next() {
		order = append(order, name)
	}
	require.Equal(t, "abcdAefghBij", string(order))
	require.Zero(t, l.work)
}

func TestTheWriteQueueGoesByTheLatestPace(t *testing.T) {
	w := writerPool{running: 2}
	w.line.add(nil, 100*burstBytes-callBytes)
	for _, each := range []time.Duration{time.Millisecond, 5 * time.Millisecond} {
		for range 3000 {
			w.pace(each, burstBytes)
		}
		_, wait := w.queue()
		require.InEpsilon(t, 50*each, wait, 0.01)
	}
}
