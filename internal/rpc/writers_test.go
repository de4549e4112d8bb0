package rpc

import (
	"testing"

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
