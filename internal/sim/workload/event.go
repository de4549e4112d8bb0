package workload

import (
	"slices"
	"time"

	"vouch/internal/config"
	"vouch/internal/identity"
	"vouch/internal/wire"
)

// Event is something that happens at a set time.
type Event struct {
	At     config.Duration  `toml:"at"`
	Kind   EventKind        `toml:"kind"`
	Count  int              `toml:"count"`
	Lasts  *config.Duration `toml:"lasts"`
	Factor float64          `toml:"factor"`
	Role   identity.Role    `toml:"role"`
	Zone   string           `toml:"zone"`
	// Folders, if set, is how many of the busiest get all of a burst's excess.
	Folders int   `toml:"folders"`
	Bytes   int64 `toml:"bytes"`
	// Scattered strikes the victims one by one for as long as the event lasts. Those that go offline all leave at once, and return one by one.
	Scattered bool `toml:"scattered"`
	// SameDevices takes the victims of the event listed before this one.
	SameDevices bool `toml:"same_devices"`
	// Files gives each full victim of a power cut one more folder, with this many files.
	Files int `toml:"files"`
}

// EventKind says what an event does.
type EventKind string

// The kinds of event.
const (
	PowerCut   EventKind = "power_cut"
	BitFlip    EventKind = "bit_flip"
	RewindTime EventKind = "rewind_time"
	StaleIndex EventKind = "stale_index"
	Offline    EventKind = "offline"
	Race       EventKind = "race"
	Burst      EventKind = "burst"
	LargeFile  EventKind = "large_file"
	Kill       EventKind = "kill"
	Pause      EventKind = "pause"
	Partition  EventKind = "partition"
	Wipe       EventKind = "wipe"
	Rot        EventKind = "rot"
	GC         EventKind = "gc"

	Slow          EventKind = "slow"
	SiteCut       EventKind = "site_cut"
	SlowSources   EventKind = "slow_sources"
	BadSources    EventKind = "bad_sources"
	RemoveMembers EventKind = "remove_members"
)

var (
	deviceEvents = []EventKind{PowerCut, BitFlip, RewindTime, StaleIndex, Offline, Race, SlowSources, BadSources, RemoveMembers}
	serverEvents = []EventKind{Kill, Pause, Partition, Wipe, Slow, Rot}
	eventKinds   = slices.Concat(deviceEvents, []EventKind{Burst, LargeFile, SiteCut}, serverEvents, []EventKind{GC})

	// Roles lists the kinds of server.
	Roles = []identity.Role{identity.Meta, identity.Block, identity.Gateway, identity.Cache}

	defaultLasts = map[EventKind]time.Duration{
		PowerCut: time.Second, Offline: 5 * time.Second, Burst: 10 * time.Second,
		Kill: 5 * time.Second, Pause: 5 * time.Second, Partition: 5 * time.Second,
		Slow: 10 * time.Second, SlowSources: 10 * time.Second, BadSources: 10 * time.Second, SiteCut: 5 * time.Second,
	}
)

func (k EventKind) needsDisk() bool { return k == BitFlip || k == RewindTime || k == StaleIndex }

// HitsDisks reports whether an event aims at full devices first.
func (k EventKind) HitsDisks() bool { return k.needsDisk() || k == PowerCut }

// HitsServers reports whether events of this kind have a role or a zone.
func (k EventKind) HitsServers() bool { return slices.Contains(serverEvents, k) }

// HarmsDevices reports whether an event's victims are devices that it harms.
func (k EventKind) HarmsDevices() bool {
	return slices.Contains(deviceEvents, k) && k != Race || k == SiteCut
}

// HitsLinks reports whether an event is played by the network, and not by its victims.
func (k EventKind) HitsLinks() bool { return k == SiteCut || k == SlowSources }

// Disconnects reports whether a device that is hit is away while it lasts.
func (k EventKind) Disconnects() bool {
	return k == PowerCut || k == StaleIndex || k == Offline || k == SiteCut
}

// count is how many the event hits.
func (e Event) count() int {
	if e.Count == 0 && e.Kind == Race {
		return 2
	}
	return max(e.Count, 1)
}

// until is when an event is over. The end of the run cuts it short.
func (w Workload) until(e Event) time.Duration {
	lasts := defaultLasts[e.Kind]
	if e.Lasts != nil {
		lasts = e.Lasts.Duration
	}
	return e.At.Duration + min(lasts, w.Duration.Duration-e.At.Duration)
}

func (e Event) check(w Workload, before Event) (p problems) {
	duration := w.Duration.Duration
	p.unless(slices.Contains(eventKinds, e.Kind), "the kind %q is unknown: choose from %v", e.Kind, eventKinds)
	p.unless(e.At.Duration >= 0 && e.At.Duration <= duration, "at is %s, outside the run of %s", e.At, duration)
	p.unless(e.Lasts == nil || e.Lasts.Duration >= 0, "lasts is negative")
	p.between("count", float64(e.Count), 0, maxDevices)
	switch {
	case !e.Kind.HitsServers():
		p.unless(e.Role == "", "%s takes no role", e.Kind)
		p.unless(e.Zone == "", "%s takes no zone", e.Kind)
	case e.Zone == "" && e.Role == identity.Device:
		p.unless(e.Kind == Slow, "%s hits only servers", e.Kind)
	case e.Zone == "":
		p.unless(slices.Contains(Roles, e.Role), "%s needs a role, one of %v, or a zone", e.Kind, Roles)
	default:
		p.unless(w.hasZone(e.Zone), "there is no zone %q: zones is %d, and they are named z1, z2 and so on", e.Zone, w.Zones)
		p.unless(e.Role == "" && e.Count <= 1, "%s hits every server of its zone, so it takes no role or count", e.Kind)
	}
	p.unless(e.Kind != SiteCut || e.count() <= w.Sites.Count, "site_cut hits %d sites, but sites.count is %d", e.count(), w.Sites.Count)
	p.unless(e.Kind != BadSources || w.Sites.Count > 0, "bad_sources needs [sites], since only there do devices have neighbours")
	p.unless(e.Kind != SlowSources || w.Sites.DeviceMbit > 0, "slow_sources needs sites.device_mbit, of which it leaves a tenth")
	p.unless(!e.Scattered || (e.Kind == BitFlip || e.Kind == RewindTime || e.Kind == Offline) && e.Lasts != nil, "only an offline, a bit_flip or a rewind_time that lasts can be scattered")
	p.unless(e.Files == 0 || e.Kind == PowerCut, "%s takes no files", e.Kind)
	p.between("files", float64(e.Files), 0, maxArchiveFiles)
	if e.SameDevices {
		p.unless(e.Kind.HitsDisks() && before.Kind.HitsDisks(), "same_devices needs this event and the one before it to be faults of devices' disks or power")
		p.unless(e.Count == 0, "with same_devices it takes no count")
	}
	if e.Kind == Burst {
		p.unless(e.Factor > 0 && e.Factor <= 1000, "burst needs a factor above 0, up to 1000")
		p.between("folders", float64(e.Folders), 0, maxDevices)
		p.unless(e.Folders == 0 || e.Factor > 1, "a burst in some folders needs a factor above 1")
	} else {
		p.unless(e.Factor == 0, "%s takes no factor", e.Kind)
		p.unless(e.Folders == 0, "%s takes no folders", e.Kind)
	}
	if e.Kind == LargeFile {
		p.between("bytes", float64(e.Bytes), 1, wire.MaxFileSize)
	} else {
		p.unless(e.Bytes == 0, "%s takes no bytes", e.Kind)
	}
	return p
}
