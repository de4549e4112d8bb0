package consensus

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestLeadersAreSharedAmongActiveServers(t *testing.T) {
	m := &wire.ClusterMap{Servers: []*wire.Server{{Name: "a"}, {Name: "b", State: wire.Server_DRAINING}, {Name: "c"}}}
	for id := range uint32(4) {
		m.Groups = append(m.Groups, &wire.Group{Id: id, Servers: []string{"a", "b", "c"}})
	}
	for id, placement := range Place(m) {
		require.Equal(t, []string{"a", "c"}[id%2], placement.Leader)
	}
}

func TestALostServersGroupsAreSharedByItsPeers(t *testing.T) {
	m := &wire.ClusterMap{Servers: []*wire.Server{{Name: "a"}, {Name: "b"}, {Name: "c"}}}
	for id := range uint32(12) {
		m.Groups = append(m.Groups, &wire.Group{Id: id, Servers: []string{"a", "b", "c"}})
	}
	pairs := map[string]int{}
	for _, placement := range Place(m) {
		pairs[placement.Leader+placement.Deputy]++
	}
	require.Equal(t, map[string]int{"ab": 2, "ac": 2, "ba": 2, "bc": 2, "ca": 2, "cb": 2}, pairs)
}

// Server a leads. Each letter is a server, and the first one wanted should lead.
func TestNextMove(t *testing.T) {
	for name, c := range map[string]struct {
		voters, learners, wanted, behind, dead, listed string
		want                                           move
	}{
		"in place":                        {voters: "abc", wanted: "abc"},
		"a dead member stays if wanted":   {voters: "abc", wanted: "abc", dead: "c"},
		"the successor comes first":       {voters: "abc", wanted: "abd", want: move{addLearner, "d"}},
		"a learner must catch up":         {voters: "abc", learners: "d", wanted: "abd", behind: "d"},
		"then it votes":                   {voters: "abc", learners: "d", wanted: "abd", want: move{promote, "d"}},
		"then the other leaves":           {voters: "abcd", wanted: "abd", want: move{remove, "c"}},
		"but not while another is down":   {voters: "abcd", wanted: "abd", dead: "b"},
		"a dead member leaves first":      {voters: "abc", wanted: "abd", dead: "c", want: move{remove, "c"}},
		"unless it is still on the map":   {voters: "abc", wanted: "abd", dead: "c", listed: "c", want: move{addLearner, "d"}},
		"then its successor must vote":    {voters: "abc", learners: "d", wanted: "abd", dead: "cd", listed: "c"},
		"an unwanted learner leaves":      {voters: "abc", learners: "d", wanted: "abc", want: move{remove, "d"}},
		"an unwanted leader hands over":   {voters: "abcd", wanted: "bcd", behind: "b", want: move{handOver, "c"}},
		"leadership goes where it should": {voters: "abc", wanted: "bac", want: move{handOver, "b"}},
		"only once that server is fit":    {voters: "abc", wanted: "bca", behind: "b"},
		"a slow leader hands over":        {voters: "abc", wanted: "abc", behind: "ab", want: move{handOver, "c"}},
	} {
		split := func(letters string) []string { return strings.Split(letters, "") }
		healthOf := map[string]health{"a": fit, "b": fit, "c": fit, "d": fit}
		for _, server := range split(c.behind) {
			healthOf[server] = behind
		}
		for _, server := range split(c.dead) {
			healthOf[server] = dead
		}
		members := &wire.RaftMembers{Voters: split(c.voters), Learners: split(c.learners)}
		require.Equal(t, c.want, nextMove("a", members, Placement{Servers: split(c.wanted), Leader: c.wanted[:1], Listed: split(c.listed)}, healthOf), name)
	}
}
