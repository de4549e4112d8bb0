package workload

import "time"

// membership is a device's place in a folder.
type membership struct{ folder, device int }

// aimAtReaders chooses the victims of an event that is meant to meet a large file on its way. They are members
// of the folder of the large file that is nearest in time, and never those on whose saves another event rests.
func (p *Plan) aimAtReaders(hit *Hit) {
	rng, authors := p.stream(streamEvents, hit.Number), map[membership]bool{}
	hit.Folder = p.largestFolder(rng)
	nearest := p.Duration.Duration + time.Second
	for _, other := range p.Hits {
		if gap := (other.From - hit.From).Abs(); other.Kind == LargeFile && gap < nearest {
			hit.Folder, nearest = other.Folder, gap
		}
		if other.Kind == LargeFile || other.Kind == Race {
			for _, device := range other.Victims {
				authors[membership{other.Folder, device}] = true
			}
		}
	}
	var readers []int
	staying := 0
	for _, device := range p.Shares[hit.Folder].Members {
		if m := (membership{hit.Folder, device}); !p.leaving[m] {
			if staying++; !authors[m] {
				readers = append(readers, device)
			}
		}
	}
	count := hit.count()
	if hit.Kind == RemoveMembers {
		count = min(count, staying-1) // Someone must make the folder's saves.
	}
	for _, i := range sample(rng, len(readers), count) {
		hit.Victims = append(hit.Victims, readers[i])
		p.leaving[membership{hit.Folder, readers[i]}] = hit.Kind == RemoveMembers
	}
}
