package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFollowerTrailsOnlyIfItIsMostlyLate(t *testing.T) {
	for name, c := range map[string]struct {
		late, prompt   int // In each tick.
		judged, trails bool
	}{
		"idle":                {},
		"too little to tell":  {late: 1},
		"prompt":              {prompt: 10, judged: true},
		"late now and then":   {late: 4, prompt: 6, judged: true},
		"late more than half": {late: 6, prompt: 4, judged: true, trails: true},
	} {
		var p Pace
		for range 20 {
			for i := range c.late + c.prompt {
				p.Sample(i < c.late)
			}
			p.Tick()
		}
		judged, trails := p.Verdict()
		require.Equal(t, [2]bool{c.judged, c.trails}, [2]bool{judged, trails}, name)
	}
}

// asideAfter shows signs for some ticks, and returns for how many more the server stands aside.
func asideAfter(s *Standing, signs Signs, ticks int) (aside int) {
	for range ticks - 1 {
		s.Tick(signs)
	}
	for ; s.Tick(signs); signs = (Signs{Judges: 2}) {
		aside++
	}
	return aside
}

func TestWhenAServerStandsAside(t *testing.T) {
	for name, c := range map[string]struct {
		Signs
		ticks, aside int
	}{
		"well":                       {Signs{Judges: 2, Leads: true}, 100, 0},
		"one bad link":               {Signs{Judges: 2, Trailed: 1, Leads: true}, 100, 0},
		"one peer left to judge":     {Signs{Judges: 1, Trailed: 1, Leads: true}, 100, 0},
		"a minority of many":         {Signs{Judges: 5, Trailed: 2, Leads: true}, 100, 0},
		"a hiccup":                   {Signs{Judges: 2, Trailed: 2, Leads: true}, trailingTicks - 1, 0},
		"a slow leader":              {Signs{Judges: 2, Trailed: 2, Leads: true}, trailingTicks, firstAside},
		"a follower that catches up": {Signs{Judges: 2, Trailed: 2}, 100, trailingTicks},
		"a hung disk":                {Signs{WriteTicks: slowWriteTicks, Leads: true}, 1, slowDiskAside},
	} {
		require.Equal(t, c.aside, asideAfter(&Standing{}, c.Signs, c.ticks), name)
	}
}

func TestAServerStepsBackWhenOnePeerIsLeftToLead(t *testing.T) {
	s := &Standing{}
	for range trailingTicks {
		s.Tick(Signs{Judges: 2, Trailed: 2, Leads: true})
	}
	for range trailingTicks - 1 {
		require.True(t, s.Tick(Signs{Judges: 1, Trailed: 1}))
	}
	require.False(t, s.Tick(Signs{Judges: 1, Trailed: 1}))
}

func TestAServerThatIsSlowOnlyAsLeaderTriesEverMoreRarely(t *testing.T) {
	s, slow := &Standing{}, Signs{Judges: 2, Trailed: 2, Leads: true}
	for _, want := range []int{300, 2400, 6000, 6000} {
		require.Equal(t, want, asideAfter(s, slow, trailingTicks))
	}
	asideAfter(s, Signs{Leads: true}, longestAside+1)
	require.Equal(t, firstAside, asideAfter(s, slow, trailingTicks), "after a long time in good health")
}

func TestAServerStandsAsideForASlowRead(t *testing.T) {
	var s Standing
	require.False(t, s.Tick(Signs{ReadTicks: slowWriteTicks - 1, Leads: true}))
	require.True(t, s.Tick(Signs{ReadTicks: slowWriteTicks, Leads: true}))
}
