package report

import (
	"cmp"
	"slices"

	"vouch/internal/sim/check"
)

// Site is what crossed an office's link, from the start of the run until the last save was delivered.
type Site struct {
	Name     string `json:"name"`
	BytesIn  int64  `json:"bytes_in"`
	BytesOut int64  `json:"bytes_out"`
	// Dropped packets met a full link, or a cut one.
	Dropped int64 `json:"dropped_packets"`
}

// LargeFile is one file of a large_file event, timed from its first byte until the last member had it whole.
type LargeFile struct {
	Bytes int64        `json:"bytes"`
	Last  Milliseconds `json:"last_ms"`
	// LastSound leaves out the members that were away, cut off or slowed meanwhile.
	LastSound Milliseconds `json:"last_sound_ms"`
}

func (r *Report) addLargeFiles(files []check.LargeFile) {
	slices.SortStableFunc(files, func(a, b check.LargeFile) int { return cmp.Compare(a.Started, b.Started) })
	r.LargeFiles = []LargeFile{}
	for _, file := range files {
		r.LargeFiles = append(r.LargeFiles, LargeFile{file.Size, milliseconds(file.ToAll), milliseconds(file.ToSound)})
	}
}

// addSites adds up the records, each of which lists every site or none.
func (r *Report) addSites(records []*Record, count int) {
	r.Sites = make([]Site, count)
	for _, record := range records {
		for i, part := range record.Sites {
			sum := r.Sites[i]
			r.Sites[i] = Site{part.Name, sum.BytesIn + part.BytesIn, sum.BytesOut + part.BytesOut, sum.Dropped + part.Dropped}
		}
	}
}
