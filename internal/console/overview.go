package console

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"

	"vouch/internal/wire"
)

// Changing or deleting this many files in a quarter of an hour is more than a
// person does, and is what ransomware or a runaway script looks like.
const unusualChanges = 1000

// summary answers "is anything wrong?".
type summary struct {
	*sample
	Problems          []string
	Connected, Behind uint64
	MissingCopies     uint64
	Lagging           []*wire.ConnectedDevice
	Busy              []busyDevice
	Sickest           []*wire.DeviceHealth
	Plots             []plot
}

type busyDevice struct {
	*wire.Activity
	Unusual bool
}

func (c *console) overview(context.Context, *http.Request) (any, error) {
	return summarize(c.watch.current()), nil
}

func summarize(now *sample) summary {
	s := summary{sample: now, Problems: slices.Clone(now.Health.Problems)}
	var lost uint64
	for _, server := range now.Health.Servers {
		s.Connected += uint64(server.Gateway.GetConnectedDevices())
		s.Behind += uint64(server.Gateway.GetBehindDevices())
		s.Lagging = append(s.Lagging, server.Gateway.GetBehind()...)
		s.MissingCopies += server.Block.GetMissingCopies()
		lost += server.Block.GetLostBlocks()
	}
	slices.SortFunc(s.Lagging, func(a, b *wire.ConnectedDevice) int { return cmp.Compare(b.BehindMs, a.BehindMs) })
	s.Lagging = s.Lagging[:min(listed, len(s.Lagging))]
	s.Sickest = now.Fleet.GetDamaged()[:min(listed, len(now.Fleet.GetDamaged()))]

	s.note(lost, "Blocks with no good copy on any server: %d")
	s.note(s.MissingCopies, "Copies of blocks still to be restored: about %d")
	s.note(now.Fleet.GetSick(), "Devices with repeated damage: %d")
	for _, activity := range now.Activity.GetDevices() {
		busy := busyDevice{activity, activity.Changed+activity.Deleted >= unusualChanges}
		if s.Busy = append(s.Busy, busy); busy.Unusual {
			s.Problems = append(s.Problems, fmt.Sprintf("%s has changed %d files and deleted %d in the last minutes", busy.Device, busy.Changed, busy.Deleted))
		}
	}
	s.Plots = []plot{
		newPlot("Commits", "a second", "Across all gateways.", now.Points, func(p point) float64 { return p.CommitsPerSecond }),
		newPlot("Save to acknowledgment", "ms, p99", "From a commit's arrival at a gateway.", now.Points, func(p point) float64 { return p.AcknowledgeMS }),
		newPlot("Save to last member", "ms, p99", "Until it is readable on every connected member.", now.Points, func(p point) float64 { return p.ToLastMS }),
	}
	return s
}

func (s *summary) note(count uint64, format string) {
	if count > 0 {
		s.Problems = append(s.Problems, fmt.Sprintf(format, count))
	}
}
