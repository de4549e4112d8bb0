package campaign

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"vouch/internal/wire"
)

// transfers begins the names of the faults that need files of several blocks. Those are slow, so they are played only when asked for.
const transfers = "transfer"

// transferSizes is now and then of so many blocks that scattered edits are made in place.
func transferSizes(seed uint64) []int {
	if seed%8 == 0 {
		return []int{10*wire.BlockSize + 64*pageSize}
	}
	return []int{2*wire.BlockSize + 64*pageSize}
}

var transferFaults = []fault{
	{transfers + " that goes on", afterHalf(halfDownloaded)},
	{transfers + " of patches that goes on", afterHalf(halfPatched)},
	{transfers + " of patches", func(r *round) error {
		return r.troubled(func() { peerScatters(r) })
	}},
}

func afterHalf(begin func(*round)) func(*round) error {
	return func(r *round) error {
		if begin(r); r.sometimes() {
			r.killDuring(0, func() {})
			return r.recoverUntilCut()
		}
		return r.troubled(func() { r.client.connect(true) })
	}
}

// troubled has a power cut, a kill or a failing disk meet the downloads that begin sets off.
func (r *round) troubled(begin func()) error {
	work := func() {
		begin()
		r.settleDown()
	}
	switch r.random.IntN(3) {
	case 0:
		return r.randomCut(work)
	case 1:
		r.killDuring(1+r.random.IntN(60), work)
		return nil
	}
	r.check.fragile, r.mayQuarantine = true, true
	defer r.failCalls(40)()
	work()
	return nil
}

// halfDownloaded leaves a peer's save with one block here, and the device offline.
func halfDownloaded(r *round) {
	cutShort(r, func() { r.peerSaves(r.largestFile(), false) })
}

func halfPatched(r *round) { cutShort(r, func() { peerScatters(r) }) }

func cutShort(r *round, save func()) {
	r.servers.lastFetches.Store(1 + 1)
	save()
	time.Sleep(time.Second / 2)
	r.client.connect(false)
	r.servers.lastFetches.Store(0)
}

// peerScatters has a peer change some pages of each block, too many to come with the update.
func peerScatters(r *round) {
	name := r.largestFile()
	data := slices.Clone(r.files[name])
	for at := 0; at+pageSize < len(data); at += wire.BlockSize {
		copy(data[at+pageSize/2:], r.bytes(wire.MaxSmallBytes/8))
	}
	r.peerSavesAs(name, data, "scattered edits")
}

func (r *round) largestFile() string {
	return slices.MaxFunc(slices.Sorted(maps.Keys(r.files)), func(a, b string) int { return cmp.Compare(len(r.files[a]), len(r.files[b])) })
}
