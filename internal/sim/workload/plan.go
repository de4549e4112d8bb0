package workload

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"vouch/internal/identity"
)

const (
	// archiveMembers is how many full devices share each archive.
	archiveMembers = 30
	// preloadBudget bounds the bytes stored before a run, by capping each file.
	preloadBudget   = 1 << 30
	smallestPreload = 4096
)

// Plan is a workload with every choice made. Devices and folders are numbered
// from zero, and the full devices come first.
type Plan struct {
	Workload
	Shares []Share
	// Hits are the events with their victims, in order of time.
	Hits []Hit
	// PreloadCap is the largest size of a file made before the run.
	PreloadCap int64

	dark map[int][]Hit // By device: the times when it cannot save.
	// leaving holds those that an event ends. They make no saves, which a removal would strand.
	leaving map[membership]bool
}

// Share is one folder.
type Share struct {
	Members []int
	Files   int
}

// Hit is an event with its victims: devices, or servers of its role.
type Hit struct {
	Event
	Number   int
	From, To time.Duration
	Victims  []int
	Folder   int   // Of an event whose victims are members.
	Sites    []int // Those that are cut off. Their devices are the victims.
}

// Strike is the event as its nth victim meets it.
func (h Hit) Strike(nth int) Hit {
	if h.Scattered && h.Kind == Offline {
		h.To -= (h.To - h.From) / time.Duration(len(h.Victims)) * time.Duration(nth)
	} else if h.Scattered {
		h.From += (h.To - h.From) / time.Duration(len(h.Victims)) * time.Duration(nth)
		h.To = h.From
	}
	return h
}

// NewPlan makes the choices for a workload whose Full is settled, on a cluster
// with this many servers of each role.
func NewPlan(w Workload, servers map[identity.Role]int) *Plan {
	p := &Plan{Workload: w, dark: map[int][]Hit{}, leaving: map[membership]bool{}}
	p.dealFolders()
	for number, event := range w.Events {
		hit := p.aim(number, event, servers[event.Role])
		p.Hits = append(p.Hits, hit)
		p.addArchives(p.fullOf(hit.Victims), event.Files)
		if event.Kind == PowerCut || event.Kind == StaleIndex {
			for _, device := range hit.Victims {
				p.dark[device] = append(p.dark[device], hit)
			}
		}
	}
	files := 1
	for _, share := range p.Shares {
		files += share.Files
	}
	p.PreloadCap = max(preloadBudget/int64(files), smallestPreload)
	slices.SortStableFunc(p.Hits, func(a, b Hit) int { return cmp.Compare(a.From, b.From) })
	for i, hit := range p.Hits {
		if hit.Kind == SlowSources || hit.Kind == BadSources || hit.Kind == RemoveMembers {
			p.aimAtReaders(&p.Hits[i])
		}
	}
	return p
}

// IsFull reports whether a device runs the whole client.
func (p *Plan) IsFull(device int) bool { return device < *p.Full }

// dealFolders deals devices into folders like cards, so that each device is in
// about as many as any other. A folder's number is its rank in traffic.
func (p *Plan) dealFolders() {
	rng := p.stream(streamFolders, 0)
	var deck []int
	for i, count := range apportion(p.Folders.weights(), p.Folders.Count) {
		size := min(p.Folders.Members[i].Size, p.Devices)
		for range count {
			members := make([]int, 0, size)
			for len(members) < size {
				if len(deck) == 0 {
					deck = newDeck(rng, p.Devices, members)
				}
				members, deck = append(members, deck[0]), deck[1:]
			}
			p.Shares = append(p.Shares, Share{Members: members, Files: p.Folders.Files})
		}
	}
	rng.Shuffle(len(p.Shares), func(i, j int) { p.Shares[i], p.Shares[j] = p.Shares[j], p.Shares[i] })
	p.addArchives(rng.Perm(*p.Full), p.Folders.FilesOnFull)
}

// addArchives gives each device a folder in which nothing is saved.
func (p *Plan) addArchives(devices []int, files int) {
	if files > 0 {
		for members := range slices.Chunk(devices, archiveMembers) {
			p.Shares = append(p.Shares, Share{Members: members, Files: files})
		}
	}
}

func (p *Plan) fullOf(devices []int) []int {
	return slices.DeleteFunc(slices.Clone(devices), func(device int) bool { return !p.IsFull(device) })
}

// newDeck shuffles the devices, with those in hand at the bottom.
func newDeck(rng *rand.Rand, devices int, hand []int) []int {
	held := make([]bool, devices)
	for _, device := range hand {
		held[device] = true
	}
	return append(slices.DeleteFunc(rng.Perm(devices), func(device int) bool { return held[device] }), hand...)
}

func (p *Plan) aim(number int, event Event, servers int) Hit {
	rng, count := p.stream(streamEvents, number), event.count()
	hit := Hit{Event: event, Number: number, From: event.At.Duration, To: p.until(event)}
	switch kind := event.Kind; {
	case event.SameDevices:
		hit.Victims = p.fullOf(p.Hits[number-1].Victims)
	case kind.HitsServers():
		hit.Victims = sample(rng, servers, count)
	case kind.needsDisk():
		hit.Victims = sample(rng, *p.Full, count)
	case kind == PowerCut:
		hit.Victims = sample(rng, *p.Full, count)
		for _, light := range sample(rng, p.Devices-*p.Full, count-len(hit.Victims)) {
			hit.Victims = append(hit.Victims, *p.Full+light)
		}
	case kind == Offline:
		hit.Victims = sample(rng, p.Devices, count)
	case kind == SiteCut:
		for _, site := range sample(rng, p.Sites.Count, count) {
			hit.Sites = append(hit.Sites, site+1)
		}
		hit.Victims = p.devicesIn(hit.Sites)
	case kind == Race || kind == LargeFile:
		hit.Folder = p.largestFolder(rng)
		members := p.Shares[hit.Folder].Members
		for _, i := range sample(rng, len(members), count) {
			hit.Victims = append(hit.Victims, members[i])
		}
	}
	return hit
}

func (p *Plan) largestFolder(rng *rand.Rand) int {
	return slices.MaxFunc(rng.Perm(p.Folders.Count), func(a, b int) int { return len(p.Shares[a].Members) - len(p.Shares[b].Members) })
}

// Preload lists the files that a folder holds before the run.
func (p *Plan) Preload(folder int) []Save {
	rng, sizes := p.stream(streamPreload, folder), newLottery(p.Saves.sizeWeights())
	var saves []Save
	add := func(name string) {
		content := p.drawContent(rng, sizes)
		content.Size = min(content.Size, p.PreloadCap)
		saves = append(saves, Save{Folder: folder, Kind: Create, Name: name, Content: content})
	}
	for file := range p.Shares[folder].Files {
		add(fileName(file))
	}
	for _, hit := range p.Hits {
		if hit.Kind == Race && hit.Folder == folder {
			add(hit.fileName())
		}
	}
	return saves
}

func fileName(file int) string { return fmt.Sprintf("file%d.dat", file) }

func (h Hit) fileName() string { return fmt.Sprintf("%s%d.dat", h.Kind, h.Number+1) }

// IsLargeFile reports whether a large_file event made the file with this name.
func IsLargeFile(name string) bool { return strings.Contains(name, string(LargeFile)) }

func (p *Plan) drawContent(rng *rand.Rand, sizes lottery) Content {
	return Content{Size: p.Saves.Sizes[sizes.draw(rng)].Bytes, Seed: rng.Uint64(), Text: rng.Float64() < p.Saves.Compressible}
}

func (p *Plan) isDark(device int, at time.Duration) bool {
	return slices.ContainsFunc(p.dark[device], func(h Hit) bool { return h.From <= at && at < h.To })
}

// FolderName names a folder on the servers.
func FolderName(folder int) string { return fmt.Sprint("folder", folder) }
