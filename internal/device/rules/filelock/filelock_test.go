package filelock

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func lock(owner uint64, mode Mode, first, last uint64) Lock {
	return Lock{File: 1, Owner: Owner{ID: owner}, Handle: owner, Mode: mode, First: first, Last: last, OfProcess: true}
}

func flock(owner uint64, mode Mode) Lock {
	l := lock(owner, mode, 0, 99)
	l.Owner.Flock = true
	return l
}

func holding(t *testing.T, locks ...Lock) *Table {
	table := new(Table)
	for _, l := range locks {
		_, blocked := table.Try(l)
		require.False(t, blocked, l)
	}
	return table
}

func wait(t *testing.T, table *Table, request uint64, l Lock) (deadlock bool) {
	_, blocked := table.Try(l)
	require.True(t, blocked)
	return table.Wait(request, l)
}

func TestWhatStandsInTheWay(t *testing.T) {
	for name, c := range map[string]struct {
		held            []Lock
		wanted, blocker Lock
	}{
		"readers share":       {[]Lock{lock(1, Shared, 0, 9)}, lock(2, Shared, 0, 9), Lock{}},
		"neighbours":          {[]Lock{lock(1, Exclusive, 0, 9)}, lock(2, Exclusive, 10, 19), Lock{}},
		"its own":             {[]Lock{lock(1, Exclusive, 0, 9)}, lock(1, Exclusive, 0, 9), Lock{}},
		"the other family":    {[]Lock{flock(1, Exclusive)}, lock(2, Exclusive, 0, 9), Lock{}},
		"unlocking":           {[]Lock{lock(1, Exclusive, 0, 9)}, lock(2, None, 0, 9), Lock{}},
		"a hole":              {[]Lock{lock(1, Exclusive, 0, 9), lock(1, None, 3, 4)}, lock(2, Exclusive, 3, 4), Lock{}},
		"beside a hole":       {[]Lock{lock(1, Exclusive, 0, 9), lock(1, None, 3, 4)}, lock(2, Shared, 3, 5), lock(1, Exclusive, 5, 9)},
		"one byte in common":  {[]Lock{lock(1, Shared, 0, 9)}, lock(2, Exclusive, 9, 19), lock(1, Shared, 0, 9)},
		"joined ranges":       {[]Lock{lock(1, Shared, 0, 2), lock(1, Shared, 6, 9), lock(1, Shared, 3, 5)}, lock(2, Exclusive, 0, 0), lock(1, Shared, 0, 9)},
		"the lowest is first": {[]Lock{lock(1, Shared, 6, 9), lock(1, Exclusive, 0, 2)}, lock(2, Exclusive, 0, 9), lock(1, Exclusive, 0, 2)},
	} {
		blocker, blocked := holding(t, c.held...).Try(c.wanted)
		require.Equal(t, c.blocker, blocker, name)
		require.Equal(t, c.blocker != Lock{}, blocked, name)
	}
}

func TestWaitersTakeTurns(t *testing.T) {
	table := holding(t, flock(1, Exclusive))
	for _, l := range []Lock{flock(2, Exclusive), flock(3, Exclusive), flock(4, Shared), flock(5, Shared)} {
		require.False(t, wait(t, table, l.Owner.ID, l))
	}
	table.Cancel(3)
	require.Empty(t, table.Granted())
	table.Try(flock(1, None))
	require.Equal(t, []uint64{2}, table.Granted())
	table.Try(flock(2, Shared))
	require.Equal(t, []uint64{4, 5}, table.Granted())
	table.Drop(1, func(Lock) bool { return true })
	require.Empty(t, table.files)
	require.Empty(t, table.waiting)
}

func TestAGrantThatWeakensALockWakesAnEarlierWaiter(t *testing.T) {
	table := holding(t, lock(1, Exclusive, 0, 0), lock(2, Exclusive, 1, 1))
	require.False(t, wait(t, table, 3, lock(3, Shared, 0, 0)))
	require.False(t, wait(t, table, 1, lock(1, Shared, 0, 1)))
	table.Try(lock(2, None, 1, 1))
	require.Equal(t, []uint64{1, 3}, table.Granted())
}

func TestTwoFlocksThatBothWantMoreDoNotDeadlock(t *testing.T) {
	table := holding(t, flock(1, Shared), flock(2, Shared))
	require.False(t, wait(t, table, 1, flock(1, Exclusive)))
	_, blocked := table.Try(flock(2, Exclusive))
	require.False(t, blocked)
	table.Try(flock(2, None))
	require.Equal(t, []uint64{1}, table.Granted())
}

func TestOnlyACircleIsADeadlock(t *testing.T) {
	table := holding(t, lock(1, Exclusive, 1, 1), lock(2, Exclusive, 2, 2), lock(3, Exclusive, 3, 3))
	require.False(t, wait(t, table, 1, lock(1, Exclusive, 2, 2)))
	require.False(t, wait(t, table, 2, lock(2, Exclusive, 3, 3)))
	require.False(t, wait(t, table, 4, lock(4, Exclusive, 1, 3)))
	require.True(t, wait(t, table, 3, lock(3, Exclusive, 1, 1)))
}

func TestACircleIsADeadlockOnlyIfAllAreKnownToBeProcesses(t *testing.T) {
	for handles, want := range map[[2]uint64]bool{{1, 2}: false, {11, 2}: false, {1, 12}: false, {11, 12}: true} {
		table := holding(t, lock(1, Exclusive, 1, 1), lock(2, Exclusive, 2, 2))
		first, second := lock(1, Exclusive, 2, 2), lock(2, Exclusive, 1, 1)
		first.OfProcess, first.Handle, second.OfProcess, second.Handle = false, handles[0], false, handles[1]
		require.False(t, wait(t, table, 1, first))
		require.Equal(t, want, wait(t, table, 2, second), handles)
	}
}
