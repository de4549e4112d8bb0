package meta

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

// The group's voters are a, b and c. Each letter is a server.
func TestAServerThatAGroupMayNeedIsNotRemoved(t *testing.T) {
	for name, c := range map[string]struct{ running, leader, removed, refusal string }{
		"a dead one of three":              {running: "ab", leader: "a", removed: "c"},
		"a running one, with another down": {running: "ab", leader: "a", removed: "b", refusal: "lose its majority"},
		"one of two that are down":         {running: "a", removed: "c", refusal: "has stopped"},
		"one that the gate waits for":      {running: "ab", removed: "c", refusal: "has stopped"},
		"one with no part in the stoppage": {running: "a", removed: "d"},
		"any, when nobody holds the group": {removed: "c", refusal: "no server that answers"},
	} {
		var statuses []*wire.MetaStatus
		for server := range strings.SplitSeq(c.running, "") {
			statuses = append(statuses, &wire.MetaStatus{Server: server, Groups: []*wire.GroupStatus{{Group: 1, Leader: c.leader, Voters: []string{"a", "b", "c"}}}})
		}
		if err := checkSpared(&wire.Group{Id: 1}, statuses, []string{c.removed}); c.refusal == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, c.refusal, name)
		}
	}
}
