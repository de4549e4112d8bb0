package workload

import (
	"cmp"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

const (
	// EditBytes is the most that a patch or an append writes.
	EditBytes = 1024
	// Racers open their file this long before they save, so all have one parent.
	raceLead = 300 * time.Millisecond
	// A race that lasts is run again at this interval.
	raceInterval = time.Second
)

// Save is one thing that an application does.
type Save struct {
	Due     time.Duration
	Device  int
	Folder  int
	Kind    Kind
	Name    string
	NewName string // Of a rename or a copy.
	Content Content
	Race    int // Numbers the rounds of all races, from 1.
}

// Edit returns where a patch or an append writes in a file of this size, and what.
func (s Save) Edit(size int64) (offset int64, data []byte) {
	data = Content{Size: EditBytes, Seed: s.Content.Seed, Text: s.Content.Text}.Block(0)
	if s.Kind == Append || size == 0 {
		return size, data
	}
	pieces := uint64(max(size/EditBytes, 1))
	return int64(s.Content.Seed%pieces) * EditBytes, data[:min(size, EditBytes)]
}

// Mtime is the modification time that a touch sets. No two touches share one.
func (s Save) Mtime() time.Time { return time.Unix(1e9, int64(s.Content.Seed>>8)) }

// AllSaves yields every save of the run, in order of time. Arrivals are a
// Poisson process, and never wait for the system.
func (p *Plan) AllSaves() iter.Seq[Save] {
	return func(yield func(Save) bool) {
		staged, traffic := p.stagedSaves(), p.newTraffic()
		for due := traffic.after(0); ; due = traffic.after(due) {
			for ; len(staged) > 0 && staged[0].Due <= due; staged = staged[1:] {
				if !yield(staged[0]) {
					return
				}
			}
			if due >= p.Duration.Duration {
				return
			}
			if save, ok := traffic.draw(due); ok && !yield(save) {
				return
			}
		}
	}
}

// stagedSaves lists the saves that events call for.
func (p *Plan) stagedSaves() (saves []Save) {
	rng, sizes, round := p.stream(streamSaves, 1), newLottery(p.Saves.sizeWeights()), 0
	for _, hit := range p.Hits {
		switch hit.Kind {
		case LargeFile:
			for i, device := range hit.Victims {
				saves = append(saves, Save{
					Due: hit.From, Device: device, Folder: hit.Folder, Kind: Create,
					Name: fmt.Sprint(i, hit.fileName()), Content: Content{Size: hit.Bytes, Seed: rng.Uint64()},
				})
			}
		case Race:
			for due := hit.From; due == hit.From || due < hit.To; due += raceInterval {
				round++
				for _, device := range hit.Victims {
					open := Save{Due: due - raceLead, Device: device, Folder: hit.Folder, Kind: Open, Name: hit.fileName()}
					save := open
					save.Due, save.Kind, save.Content, save.Race = due, Replace, p.drawContent(rng, sizes), round
					saves = append(saves, open, save)
				}
			}
		}
	}
	saves = slices.DeleteFunc(saves, func(s Save) bool { return p.isDark(s.Device, s.Due) })
	slices.SortStableFunc(saves, func(a, b Save) int { return cmp.Compare(a.Due, b.Due) })
	return saves
}

// traffic draws the steady saves, and tracks which names they leave in use.
type traffic struct {
	*Plan
	rng            *rand.Rand
	sizes, kinds   lottery
	folders, files zipf
	alive          map[int][]string // By folder: names, busiest first.
	nextFile       int
}

func (p *Plan) newTraffic() *traffic {
	return &traffic{
		Plan: p, rng: p.stream(streamSaves, 0), alive: map[int][]string{}, nextFile: p.Folders.Files,
		sizes:   newLottery(p.Saves.sizeWeights()),
		kinds:   newLottery(weightsOf(Kinds, func(k Kind) float64 { return p.Saves.Kinds[k] })),
		folders: zipf{exponent: p.Folders.Skew},
		files:   zipf{exponent: p.Saves.Skew},
	}
}

// after returns when the next save is due, or the end of the run.
func (t *traffic) after(now time.Duration) time.Duration {
	for now < t.Duration.Duration {
		rate, changes := t.rateAt(now)
		if gap := t.rng.ExpFloat64() / rate; gap < (changes - now).Seconds() {
			return now + time.Duration(gap*float64(time.Second))
		}
		now = changes
	}
	return now
}

// rateAt returns the saves a second at a moment, and when that next changes.
func (p *Plan) rateAt(now time.Duration) (rate float64, changes time.Duration) {
	rate, changes = p.Saves.PerSecond, p.Duration.Duration
	for _, hit := range p.Hits {
		switch {
		case hit.Kind != Burst:
		case now < hit.From:
			changes = min(changes, hit.From)
		case now < hit.To:
			rate, changes = rate*hit.Factor, min(changes, hit.To)
		}
	}
	return rate, changes
}

// folder draws where a save lands. The excess of a burst in some folders is spread evenly over those.
func (t *traffic) folder(due time.Duration) int {
	for i := range t.Hits {
		if hit := &t.Hits[i]; hit.Folders > 0 && hit.From <= due && due < hit.To && t.rng.Float64()*hit.Factor > 1 {
			return t.rng.IntN(min(hit.Folders, t.Folders.Count))
		}
	}
	return t.folders.draw(t.rng, t.Folders.Count)
}

// draw makes one save, unless every member of the folder drawn is switched off.
func (t *traffic) draw(due time.Duration) (Save, bool) {
	folder := t.folder(due)
	device, ok := t.author(folder, due)
	if !ok {
		return Save{}, false
	}
	save := Save{Due: due, Device: device, Folder: folder, Kind: Kinds[t.kinds.draw(t.rng)], Content: t.drawContent(t.rng, t.sizes)}
	alive, known := t.alive[folder]
	if !known {
		for _, file := range t.rng.Perm(t.Folders.Files) {
			alive = append(alive, fileName(file))
		}
	}
	fresh := t.nextFile
	t.nextFile++
	if len(alive) == 0 || save.Kind == Create {
		save.Kind, save.Name, t.alive[folder] = Create, fileName(fresh), append(alive, fileName(fresh))
		return save, true
	}
	rank := t.files.draw(t.rng, len(alive))
	save.Name = alive[rank]
	switch save.Kind {
	case Rename:
		save.NewName = fmt.Sprintf("%s-%d.dat", Stem(save.Name), fresh)
		alive[rank] = save.NewName
	case Copy:
		save.NewName, alive = fileName(fresh), append(alive, fileName(fresh))
	case Delete:
		alive[rank] = alive[len(alive)-1]
		alive = alive[:len(alive)-1]
	}
	t.alive[folder] = alive
	return save, true
}

// Stem returns the start of a name, which a file keeps through renames and shares with its conflict copies.
func Stem(name string) string {
	if end := strings.IndexAny(name, ".- "); end >= 0 {
		return name[:end]
	}
	return name
}

func (t *traffic) author(folder int, due time.Duration) (int, bool) {
	members := t.Shares[folder].Members
	first := t.rng.IntN(len(members))
	for i := range members {
		if device := members[(first+i)%len(members)]; !t.isDark(device, due) && !t.leaving[membership{folder, device}] {
			return device, true
		}
	}
	return 0, false
}

// Adapt returns what a save comes to on a device that has only some names.
func (s Save) Adapt(has func(name string) bool) Save {
	switch exists := has(s.Name); {
	case s.Kind == Open:
	case !exists:
		s.Kind = Create
	case s.Kind == Create:
		s.Kind = Replace
	case (s.Kind == Rename || s.Kind == Copy) && has(s.NewName):
		s.Kind = Touch
	}
	return s
}

// Target is the name that holds the result.
func (s Save) Target() string {
	if s.Kind == Rename || s.Kind == Copy {
		return s.NewName
	}
	return s.Name
}

// Writes reports whether a kind of save stores content.
func (k Kind) Writes() bool { return k != Rename && k != Delete && k != Touch && k != Open }
