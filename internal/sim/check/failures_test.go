package check

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/workload"
)

func TestASaveMayFailOnlyForACause(t *testing.T) {
	during, before := Span{at(290), at(400)}, Span{at(250), at(260)}
	deletion := Save{Device: full, Kind: workload.Delete, Name: "c", Started: at(290)}
	for name, c := range map[string]struct {
		absent  bool
		cause   func(*History, *Folder)
		excused bool
	}{
		"none":                       {false, func(*History, *Folder) {}, false},
		"a file that nobody removed": {true, func(*History, *Folder) {}, false},
		"a removed file":             {true, func(_ *History, f *Folder) { f.Saves = append(f.Saves, deletion) }, true},
		"another error on that":      {false, func(_ *History, f *Folder) { f.Saves = append(f.Saves, deletion) }, false},
		"its own outage":             {false, func(h *History, _ *Folder) { h.Outages = []Outage{{Span: during, Device: full}} }, true},
		"an earlier outage":          {false, func(h *History, _ *Folder) { h.Outages = []Outage{{Span: before, Device: full}} }, false},
		"another's outage":           {false, func(h *History, _ *Folder) { h.Outages = []Outage{{Span: during, Device: 1}} }, false},
		"two servers out":            {false, func(h *History, _ *Folder) { h.Partitions = []Span{during} }, true},
		"rot in its last save":       {false, func(h *History, f *Folder) { h.Kept = []Kept{{full, f.Log[3].Content, true}} }, true},
		"rot in an older one":        {false, func(h *History, f *Folder) { h.Kept = []Kept{{full, f.Log[1].Content, true}} }, false},
	} {
		h, f := goodHistory()
		f.Saves = append(f.Saves, Save{Device: full, Kind: workload.Patch, Name: "c", Started: at(300), Failure: &Failure{At: at(301), Name: "c", Absent: c.absent}})
		c.cause(h, f)
		violations := Check(h).Violations()
		require.Equal(t, c.excused, len(violations) == 0, "%s: %v", name, violations)
	}
}
