package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARefusedSCIMRequestLetsNobodyInAndMembershipIsAnswered(t *testing.T) {
	t.Parallel()
	s := startStudio(t)
	s.startSCIM()
	ana, ben := s.scim(201, "POST", "/Users", aUser+`"userName": "ana", "active": false}`), s.scim(201, "POST", "/Users", aUser+`"userName": "ben"}`)
	board := s.scim(201, "POST", "/Groups", aGroup+`"displayName": "board", "members": [{"value": "`+ana.ID+`"}]}`)
	s.scim(201, "POST", "/Groups", aGroup+`"displayName": "taken"}`)
	s.patch(409, "/Users/"+ana.ID, `{"op": "replace", "path": "userName", "value": "ben"}, {"op": "replace", "path": "active", "value": true}`)
	s.patch(409, "/Groups/"+board.ID, `{"op": "replace", "path": "displayName", "value": "taken"}, {"op": "add", "path": "members", "value": [{"value": "`+ben.ID+`"}]}`)
	require.False(t, s.scim(200, "GET", "/Users/"+ana.ID, "").Active)
	s.requireMembers(board, ana)
	for _, form := range []string{"members", "members.value"} {
		for id, want := range map[string]int{ana.ID: 1, ben.ID: 0} {
			require.Equal(t, want, s.scim(200, "GET", `/Groups?filter=id eq "`+board.ID+`" and `+form+` eq "`+id+`"`, "").TotalResults, form)
		}
	}
}

func TestRemovingAPersonNamesTheDeviceThatKeepsTheFolder(t *testing.T) {
	t.Parallel()
	s := startStudio(t)
	s.RunAdmin("folder", "create", "plans").OK()
	s.RunAdmin("user", "add", "ben").OK()
	s.RunAdmin("device", "add", "ws7", "--write", "plans").OK()
	s.RunAdmin("user", "assign", "ben", "ws7").OK()
	s.RunAdmin("member", "add", "plans", "user:ben").OK()
	require.Contains(t, s.RunAdmin("member", "remove", "plans", "user:ben").Stderr, "through the device ws7")
	require.Regexp(t, `plans .* ws7`, s.RunAdmin("user", "show", "ben").OK())
}
