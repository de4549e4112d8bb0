package workload

import "vouch/internal/wire"

// Demand is what a plan asks of its machines.
type Demand struct {
	// Stored is, by device, the bytes on a disk that holds all its folders at the end.
	Stored []int64
	// Changes is, by device, how many saves its folders get.
	Changes []int
	// Written is one copy of all new content, before compression.
	Written int64
}

// Demand plays the plan as if no two saves raced.
func (p *Plan) Demand() Demand {
	d := Demand{Stored: make([]int64, p.Devices), Changes: make([]int, p.Devices)}
	sizes, changes := make([]map[string]int64, len(p.Shares)), make([]int, len(p.Shares))
	apply := func(save Save) {
		files := sizes[save.Folder]
		switch save.Kind {
		case Create, Replace, Overwrite:
			files[save.Name] = save.Content.Size
			d.Written += save.Content.Size
		case Patch, Append:
			d.Written += min(files[save.Name], wire.BlockSize)
		case Copy, Rename:
			files[save.NewName] = files[save.Name]
		}
		if save.Kind == Rename || save.Kind == Delete {
			delete(files, save.Name)
		}
	}
	for folder := range p.Shares {
		sizes[folder] = map[string]int64{}
		for _, save := range p.Preload(folder) {
			apply(save)
		}
	}
	for save := range p.AllSaves() {
		changes[save.Folder]++
		apply(save)
	}
	for folder, files := range sizes {
		const page = 4096
		var bytes int64
		for _, size := range files {
			bytes += (size + page - 1) / page * page
		}
		for _, member := range p.Shares[folder].Members {
			d.Stored[member] += bytes
			d.Changes[member] += changes[folder]
		}
	}
	return d
}
