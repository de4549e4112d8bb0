package wire

import (
	"fmt"
	"slices"
)

// MaxChangeItems bounds one Change. The control group also renews gateways'
// leases, so no single command may occupy it for long.
const MaxChangeItems = 20_000

// Items returns how many things a change does.
func (c *Change) Items() int {
	return len(c.PutServers) + len(c.RemoveServers) + len(c.CreateFolders) + len(c.AddDevices) + len(c.Memberships) + len(c.RevokeDevices) + len(c.ClearDevices) +
		len(c.FreezeDevices) + len(c.ThawDevices)
}

// Check reports why a change is malformed, whatever the cluster holds.
func (c *Change) Check() error {
	switch {
	case len(c.Id) == 0 || len(c.Id) > HashSize:
		return fmt.Errorf("a change needs an id of 1 to %d bytes", HashSize)
	case c.Items() > MaxChangeItems:
		return fmt.Errorf("a change of %d items is over the limit of %d", c.Items(), MaxChangeItems)
	}
	return nil
}

// Split cuts a change into parts within MaxChangeItems, in field order.
// The parts' ids follow from the change's.
func (c *Change) Split() []*Change {
	if c.Items() <= MaxChangeItems {
		return []*Change{c}
	}
	return c.split(MaxChangeItems)
}

// Trials returns changes that the present state refuses only if it would refuse a part of c, or none if c is applied whole.
// Each is a slice of c, with the earlier folders and devices that it names. They have the id of c's first part,
// so that they pass if that has been applied, and c is being repeated.
func (c *Change) Trials() []*Change {
	if c.Items() <= MaxChangeItems {
		return nil
	}
	trials, folders, devices := c.split(MaxChangeItems/3), map[string]bool{}, map[string]*Device{}
	for _, trial := range trials {
		created, added := trial.CreateFolders, trial.AddDevices
		namedFolders, namedDevices := slices.Clone(created), slices.Concat(trial.RevokeDevices, trial.ClearDevices, trial.FreezeDevices, trial.ThawDevices)
		for _, device := range added {
			namedDevices = append(namedDevices, device.Name)
		}
		for _, m := range trial.Memberships {
			namedFolders, namedDevices = append(namedFolders, m.Folder), append(namedDevices, m.Device)
		}
		trial.Id, trial.CreateFolders, trial.AddDevices = trials[0].Id, slices.Clip(created), slices.Clip(added)
		for _, name := range slices.Compact(slices.Sorted(slices.Values(namedFolders))) {
			if folders[name] {
				trial.CreateFolders = append(trial.CreateFolders, name)
			}
		}
		for _, name := range slices.Compact(slices.Sorted(slices.Values(namedDevices))) {
			if devices[name] != nil {
				trial.AddDevices = append(trial.AddDevices, devices[name])
			}
		}
		for _, name := range created {
			folders[name] = true
		}
		for _, device := range added {
			devices[device.Name] = device
		}
	}
	return trials
}

func (c *Change) split(items int) []*Change {
	var parts []*Change
	rest := c.CloneVT()
	for rest.Items() > 0 {
		id, room := Sum(fmt.Appendf(nil, "%x %d", c.Id, len(parts))), items
		part := &Change{Id: id[:IDSize], Keep: c.Keep}
		part.PutServers = takeItems(&rest.PutServers, &room)
		part.RemoveServers = takeItems(&rest.RemoveServers, &room)
		part.CreateFolders = takeItems(&rest.CreateFolders, &room)
		part.AddDevices = takeItems(&rest.AddDevices, &room)
		part.Memberships = takeItems(&rest.Memberships, &room)
		part.RevokeDevices = takeItems(&rest.RevokeDevices, &room)
		part.ClearDevices = takeItems(&rest.ClearDevices, &room)
		part.FreezeDevices = takeItems(&rest.FreezeDevices, &room)
		part.ThawDevices = takeItems(&rest.ThawDevices, &room)
		parts = append(parts, part)
	}
	return parts
}

func takeItems[T any](items *[]T, room *int) []T {
	taken := (*items)[:min(len(*items), *room)]
	*items, *room = (*items)[len(taken):], *room-len(taken)
	return taken
}
