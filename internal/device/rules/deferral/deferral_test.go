package deferral

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"vouch/internal/wire"
)

func TestWhenAFolderRests(t *testing.T) {
	ask, retry, accept := (*State).Asking, (*State).Retry, (*State).Accepted
	refuse := func(s *State) { s.Deferred(&wire.Deferral{}) }
	for name, c := range map[string]struct {
		steps           []func(*State)
		resting, reason bool
	}{
		"refused":                        {[]func(*State){ask, refuse}, true, true},
		"told before it asked":           {[]func(*State){retry, ask, refuse}, true, true},
		"told while it was asking":       {[]func(*State){ask, retry, refuse}, false, true},
		"told once, and refused twice":   {[]func(*State){ask, retry, refuse, refuse}, true, true},
		"asking again":                   {[]func(*State){ask, refuse, retry, ask}, false, true},
		"accepted at last":               {[]func(*State){ask, refuse, retry, ask, accept}, false, false},
		"upload refused during a commit": {[]func(*State){ask, refuse, accept}, true, true},
	} {
		var s State
		for _, step := range c.steps {
			step(&s)
		}
		assert.Equal(t, c.resting, s.Resting(), name)
		assert.Equal(t, c.reason, s.Last() != nil, name)
	}
}
