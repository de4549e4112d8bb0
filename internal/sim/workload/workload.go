// Package workload reads workload files and turns them into plans. A plan
// follows from the file alone, so every machine derives the same one.
package workload

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"vouch/internal/config"
	"vouch/internal/wire"
)

// Limits that keep a mistyped number from exhausting a machine.
const (
	maxDevices      = 2_000_000
	maxMemberships  = 50_000_000
	maxFiles        = 200_000_000
	maxSaves        = 1_000_000_000
	maxSkew         = 10
	maxArchiveFiles = 1_000_000
)

// Workload is a workload file.
type Workload struct {
	Seed     int64           `toml:"seed"`
	Duration config.Duration `toml:"duration"`
	Devices  int             `toml:"devices"`
	// Full is how many of the devices run the whole client. See ChooseFull.
	Full    *int    `toml:"full"`
	Zones   int     `toml:"zones"`
	Sites   Sites   `toml:"sites"`
	Folders Folders `toml:"folders"`
	Saves   Saves   `toml:"saves"`
	Events  []Event `toml:"events"`
	Bed     Bed     `toml:"bed"`
}

// Folders describes what is shared before the run.
type Folders struct {
	Count   int       `toml:"count"`
	Members []Members `toml:"members"`
	Files   int       `toml:"files"`
	Skew    float64   `toml:"skew"`
	// FilesOnFull gives each full device one more folder, with this many files.
	FilesOnFull int `toml:"files_on_full"`
}

// Members is a folder size and its share of the folders.
type Members struct {
	Size   int     `toml:"size"`
	Weight float64 `toml:"weight"`
}

// Saves describes the steady traffic.
type Saves struct {
	PerSecond    float64          `toml:"per_second"`
	Skew         float64          `toml:"skew"`
	Sizes        []Size           `toml:"sizes"`
	Kinds        map[Kind]float64 `toml:"kinds"`
	Compressible float64          `toml:"compressible"`
}

// Size is a file size and its share of the saves.
type Size struct {
	Bytes  int64   `toml:"bytes"`
	Weight float64 `toml:"weight"`
}

// Kind is a way of changing a file.
type Kind string

// The kinds of save.
const (
	Create    Kind = "create"
	Replace   Kind = "replace"
	Overwrite Kind = "overwrite"
	Patch     Kind = "patch"
	Append    Kind = "append"
	Rename    Kind = "rename"
	Delete    Kind = "delete"
	Copy      Kind = "copy"
	Touch     Kind = "touch"
	// Open is no save: a racer reads the file that it is about to replace.
	Open Kind = "open"
)

// Kinds lists the kinds that a file may name.
var Kinds = []Kind{Create, Replace, Overwrite, Patch, Append, Rename, Delete, Copy, Touch}

// Load reads and checks a workload file.
func Load(path string) (Workload, error) {
	var w Workload
	if err := config.Load(path, &w); err != nil {
		return w, err
	}
	if len(w.Folders.Members) == 0 {
		w.Folders.Members = []Members{{Size: 3, Weight: 1}}
	}
	if len(w.Saves.Sizes) == 0 {
		w.Saves.Sizes = []Size{{Bytes: 4096, Weight: 1}}
	}
	if len(w.Saves.Kinds) == 0 {
		w.Saves.Kinds = map[Kind]float64{Replace: 1}
	}
	if err := w.Check(); err != nil {
		return w, fmt.Errorf("%s: %w", path, err)
	}
	return w, nil
}

// problems gathers everything that is wrong with a file, to report it at once.
type problems []error

func (p *problems) unless(ok bool, format string, args ...any) {
	if !ok {
		*p = append(*p, fmt.Errorf(format, args...))
	}
}

func (p *problems) between(key string, value, low, high float64) {
	p.unless(value >= low && value <= high, "%s is %.10g, but must be from %.10g to %.10g", key, value, low, high)
}

func (p *problems) weights(key string, weights []float64) {
	total := 0.0
	for _, weight := range weights {
		p.between("a weight in "+key, weight, 0, 1e12)
		total += weight
	}
	p.unless(total != 0, "%s needs a weight above 0", key)
}

// Check reports every value that is out of range.
func (w Workload) Check() error {
	var p problems
	p.unless(w.Duration.Duration > 0, `duration must be above zero, such as "120s"`)
	p.between("devices", float64(w.Devices), 1, maxDevices)
	if w.Full != nil {
		p.between("full", float64(*w.Full), 0, float64(w.Devices))
	}
	folders, saves := w.Folders, w.Saves
	p.between("folders.count", float64(folders.Count), 1, maxDevices)
	p.between("folders.files", float64(folders.Files), 0, float64(maxFiles/max(folders.Count, 1)))
	p.between("folders.files_on_full", float64(folders.FilesOnFull), 0, maxArchiveFiles)
	p.between("folders.skew", folders.Skew, 0, maxSkew)
	p.weights("folders.members", folders.weights())
	memberships := 0.0
	for i, count := range apportion(folders.weights(), folders.Count) {
		p.between("a size in folders.members", float64(folders.Members[i].Size), 1, maxDevices)
		memberships += float64(count) * float64(min(folders.Members[i].Size, w.Devices))
	}
	p.unless(memberships <= maxMemberships, "the folders have %.0f members in all, over the limit of %d", memberships, maxMemberships)
	p.between("saves.per_second", saves.PerSecond, 0, maxSaves/max(w.Duration.Seconds(), 1))
	p.between("saves.skew", saves.Skew, 0, maxSkew)
	p.between("saves.compressible", saves.Compressible, 0, 1)
	p.weights("saves.sizes", saves.sizeWeights())
	for _, size := range saves.Sizes {
		p.between("bytes in saves.sizes", float64(size.Bytes), 0, wire.MaxFileSize)
	}
	p.weights("saves.kinds", slices.Collect(maps.Values(saves.Kinds)))
	for _, kind := range slices.Sorted(maps.Keys(saves.Kinds)) {
		p.unless(slices.Contains(Kinds, kind), "saves.kinds has the unknown kind %q: choose from %v", kind, Kinds)
	}
	var before Event
	for i, event := range w.Events {
		for _, problem := range event.check(w, before) {
			p = append(p, fmt.Errorf("event %d: %w", i+1, problem))
		}
		before = event
	}
	p.between("zones", float64(w.Zones), 0, maxZones)
	p.unless(w.Bed.ZoneRoundTrip.Duration == 0 || w.Zones > 1, "bed.zone_round_trip needs zones = 2 or more")
	return errors.Join(slices.Concat(p, w.Sites.check(), w.Bed.check())...)
}

func (f Folders) weights() []float64 {
	return weightsOf(f.Members, func(m Members) float64 { return m.Weight })
}

func (s Saves) sizeWeights() []float64 {
	return weightsOf(s.Sizes, func(s Size) float64 { return s.Weight })
}

// Scale multiplies the devices, the folders, the save rate and the counts of
// device events. Nothing that was there drops to none.
func (w Workload) Scale(factor float64) Workload {
	scale := func(n int) int { return max(min(n, 1), int(math.Round(min(float64(n)*factor, math.MaxInt32)))) }
	w.Devices, w.Folders.Count = max(scale(w.Devices), min(w.Devices, 2)), scale(w.Folders.Count)
	w.Saves.PerSecond *= factor
	if w.Full != nil {
		w.Full = new(scale(*w.Full))
	}
	w.Events = slices.Clone(w.Events)
	for i, event := range w.Events {
		if slices.Contains(deviceEvents, event.Kind) {
			w.Events[i].Count = scale(event.Count)
		}
		if event.Kind == Race {
			w.Events[i].Count = max(w.Events[i].Count, min(event.Count, 2))
		}
	}
	return w
}

// ChooseFull settles how many devices are full, unless the file did: one in
// forty, or as many as the largest fault of the disk hits, up to limit.
func (w Workload) ChooseFull(limit int) Workload {
	if w.Full != nil {
		return w
	}
	full := max(w.Devices/40, min(w.Devices/2, 4), 1)
	for _, event := range w.Events {
		if event.Kind.HitsDisks() {
			full = max(full, event.Count)
		}
	}
	w.Full = new(min(full, limit, w.Devices))
	return w
}
