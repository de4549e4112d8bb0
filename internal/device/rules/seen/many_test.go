package seen_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/seen"
)

func TestAMacIsNotStaleOnEverythingOnceItHasKnownManyFiles(t *testing.T) {
	var now int64
	describe := func(seen.Process) (seen.ProcessInfo, bool) { return seen.ProcessInfo{Stamp: 1, IsMany: true}, true }
	mac := seen.NewTable(describe, func() int64 { now++; return now }, func(seen.Entry) {}).Program(1)
	for i := range uint64(5 * seen.MaxRecords) {
		theirs := file(1+i, 1+i, 7, 7)
		theirs.Arrived = 1 << 60
		mac.Read(theirs)
		require.True(t, mac.HasRead(theirs) && !mac.Stale(theirs, seen.Replace))
	}
	require.False(t, mac.HasRead(file(1, 1, 8, 8)), "a save over what it has forgotten is marked")
}
