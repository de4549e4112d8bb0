package health

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	"vouch/internal/brake"
	"vouch/internal/wire"
)

// Stops is what the shards said of the devices that the brake has stopped.
type Stops struct {
	List    []*wire.Brake // Oldest first.
	Missing int           // Shards that did not say.
}

// Of returns one device's stops.
func (s Stops) Of(device string) []*wire.Brake {
	return filter(s.List, func(b *wire.Brake) bool { return b.Device == device })
}

// alarming leaves out the stop of a device that is shut out once its harm is undone, since nothing waits there.
func alarming(stops []*wire.Brake) []*wire.Brake {
	return filter(stops, func(b *wire.Brake) bool {
		standing, _ := brake.Damage(b)
		return !b.Cleared && (!b.ShutOut || standing > 0)
	})
}

type frozenDevice string

func (d frozenDevice) GetDevice() string { return string(d) }

func (r *Report) judgeBrakes(f Facts) {
	seen := map[string]bool{}
	first := slices.DeleteFunc(alarming(f.Stops.List), func(b *wire.Brake) (again bool) {
		again, seen[b.Device] = seen[b.Device], true
		return again
	})
	addDevices(r, Braked, Figure{uint64(len(first)), f.Map != nil && f.Stops.Missing == 0}, first, func(b *wire.Brake) string {
		text := describeStop(b)
		if others := len(alarming(f.Stops.Of(b.Device))) - 1; others > 0 {
			text += fmt.Sprintf(". Other folders in which it is stopped: %d", others)
		}
		return text
	}, "are stopped by the brake, or have done harm that is not undone")
	if f.Stops.Missing > 0 && r.Counts[StoppedGroups] == Exactly(0) {
		r.unanswered("shards that did not say whom the brake has stopped: %d", f.Stops.Missing)
	}

	var frozen []frozenDevice
	for _, name := range f.Fleet.GetAlarms().GetFrozen() {
		frozen = append(frozen, frozenDevice(name))
	}
	addDevices(r, Frozen, Figure{f.Fleet.GetAlarms().GetFrozenCount(), f.Fleet != nil}, frozen, func(frozenDevice) string {
		return "is frozen, so its work reaches nobody"
	}, "are frozen")
}

// Standing says how many of the changes that got past the brake have not been undone.
func Standing(b *wire.Brake) string {
	standing, _ := brake.Damage(b)
	if b.Harmed.GetMore() {
		return fmt.Sprint("more than ", standing, " changes")
	}
	return english.Plural(int(standing), "change", "")
}

func describeStop(b *wire.Brake) string {
	if b.ShutOut || b.State == wire.Brake_DISCARDED {
		standing, _ := brake.Damage(b)
		return fmt.Sprintf("has left damage that passed the brake: in %q the %s that got through %s not been undone. Rewind them, or clear the alarm",
			cmp.Or(b.FolderName, "a folder"), Standing(b), english.PluralWord(int(standing), "has", "have"))
	}
	text := fmt.Sprintf("is stopped by the brake in %q for %s. That began at %s, and %d got through",
		cmp.Or(b.FolderName, "a folder"), brake.Deed(b), date(b.BeganNs), brake.Through(b))
	if b.State == wire.Brake_DISCARDING {
		text += ". It has yet to discard the rest, as it was told to"
	}
	return text
}
