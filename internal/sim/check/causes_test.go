package check

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASaveMayBeOvertakenOnlyByOneThatBeganBeforeItEnded(t *testing.T) {
	for name, c := range map[string]struct {
		device   int32
		finished int
		broken   int
	}{
		"it had finished":      {1, 50, 1},
		"it was being written": {1, 150, 0},
		"another device's":     {2, 50, 0},
	} {
		h := &History{}
		f := h.Folder(0)
		f.Members = []int32{1, 2}
		commit(f, 100, 1, 0, 2, 0)
		commit(f, 200, c.device, 0, 3, 0)
		f.Saves[1].Started, f.Saves[1].Finished = at(0), at(c.finished)
		result := Check(h)
		require.Equal(t, c.broken, result.Broken[CauseBeforeEffect], name)
		require.Len(t, result.Violations(), c.broken, name)
	}
}

func TestADeviceThatShowsAMarkerMustShowWhatCameBeforeIt(t *testing.T) {
	for name, c := range map[string]struct {
		found   Probe
		savesAt int // When the device saves the file itself, if it does.
		broken  int
	}{
		"the revision":           {Probe{Size: 2}, 0, 0},
		"a later one":            {Probe{Size: 3}, 0, 0},
		"an earlier one":         {Probe{Size: 1}, 0, 1},
		"no file":                {Probe{Absent: true}, 0, 1},
		"its own save":           {Probe{Size: 9, Learned: 4}, 9_000, 0},
		"its own save, long ago": {Probe{Size: 1, Learned: 5}, 400, 1},
		"its own, long unread":   {Probe{Size: 1, Learned: 4}, 400, 1},
		"its own, found unread":  {Probe{Size: 9, Learned: 4}, 400, 0},
		"none, for its own save": {Probe{Absent: true, Learned: 4}, 400, 1},
		"its own, just logged":   {Probe{Size: 9, Learned: 5}, 9_000, 1},
	} {
		h := &History{}
		f := h.Folder(0)
		f.Members = []int32{1, 2}
		var content Digest
		for i := range 3 {
			content = commit(f, 100*i, 1, content, 2, 0)
			f.Log[i].Size = int64(i + 1)
		}
		if commit(f, 300, 1, 0, 3, 0); c.savesAt != 0 {
			commit(f, c.savesAt, 2, 1, 4, 2)
			f.Log[4].Size, f.Saves[4].Name = 9, "c"
		}
		c.found.At, c.found.Device, c.found.Cause, c.found.Effect = at(10_000), 2, 2, 4
		f.Probes = []Probe{c.found}
		result := Check(h)
		require.Equal(t, c.broken, result.Broken[CauseBeforeEffect], name)
		require.Len(t, result.Violations(), c.broken, name)
	}
}
