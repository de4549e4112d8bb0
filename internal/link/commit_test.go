package link

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestASeriesStaysOnOneConnection(t *testing.T) {
	var routes commitRoutes
	first, other, id := new(connection), new(connection), uint64(0)
	begin := func(n *connection) *commitRoute {
		id++
		r := routes.of(&wire.CommitRequest{Series: id})
		require.True(t, r.takes(n, 0))
		return r
	}
	r := begin(first)
	require.True(t, r.takes(first, 1))
	require.False(t, r.takes(other, 2))
	require.False(t, r.takes(first, 3), "the gateway would wait for the one before")

	r = begin(first)
	second, leaveSecond := r.follow(t.Context(), 1)
	defer leaveSecond()
	fourth, leaveFourth := r.follow(t.Context(), 3)
	defer leaveFourth()
	r.giveUp(2)
	require.NoError(t, second.Err())
	require.Error(t, fourth.Err())
}

func TestABusyFolderGivesUpItsTurnToDoHarm(t *testing.T) {
	var h harm
	busy, other := new(connection), new(connection)
	joins := func(n *connection) bool { _, ours := h.join(n); return ours }
	require.True(t, joins(busy))
	require.True(t, joins(busy))
	require.False(t, joins(other))
	require.False(t, joins(busy))
	h.leave()
	h.leave()
	require.True(t, joins(other))
}

func TestHarmIsForgottenOnlyIfAccessMayHaveChanged(t *testing.T) {
	c := new(Client)
	main, extra := &connection{client: c}, &connection{client: c}
	extra.extra.Store(true)
	forgets := func(n *connection, sameAccess bool) bool {
		c.harm.used = map[uint64]*wire.Brake{1: {Used: 1}}
		n.welcomed(&wire.Welcome{Grants: []*wire.Grant{{Folder: &wire.Folder{Id: 1, Name: "f"}}}, SameAccess: sameAccess})
		return c.harm.used == nil
	}
	require.True(t, forgets(main, false))
	require.False(t, forgets(main, true))
	require.False(t, forgets(extra, false), "its first welcome")
	require.True(t, forgets(extra, false), "the main connection may be dead")
}
