package supply

import (
	"slices"

	"vouch/internal/blockcodec"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/fetch"
	"vouch/internal/wire"
)

// A file may be edited while it is being downloaded. What those updates bring is kept for the download that follows, which would otherwise fetch it again.

const (
	maxLateBytes = 64 << 20 // For all files together.
	leastLate    = 16 << 10 // Each block counts for this, which bounds a chain of patches too.
)

type late struct {
	blocks fetch.Inline
	bytes  int
}

func (s *Supply) keepLate(update *wire.Update, inline fetch.Inline) {
	d := &s.downloads
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.running) == 0 {
		return
	}
	for _, r := range update.Revisions {
		id := fileID{update.Folder, r.File}
		if !slices.ContainsFunc(d.running, func(l *large) bool { return l.id == id }) {
			continue
		}
		for _, hash := range wire.SplitHashes(r.Content.GetHashes()) {
			block := inline[hash]
			cost := max(len(block.GetData()), leastLate)
			if block == nil || d.lateBytes+cost > maxLateBytes || d.late[id] != nil && d.late[id].blocks[hash] != nil {
				continue
			} else if d.late[id] == nil {
				d.late[id] = &late{blocks: fetch.Inline{}}
			}
			d.late[id].blocks[hash], d.late[id].bytes, d.lateBytes = block.CloneVT(), d.late[id].bytes+cost, d.lateBytes+cost
		}
	}
}

// dropLate needs the lock.
func (d *downloads) dropLate(id fileID) {
	if kept := d.late[id]; kept != nil {
		d.lateBytes -= kept.bytes
		delete(d.late, id)
	}
}

// takeLate follows a block's patches back to one that is here, and returns nil if there is none.
func (l *large) takeLate(hash wire.Hash) (data []byte) {
	var chain []*wire.Block
	l.downloads.mu.Lock()
	kept := l.downloads.late[l.id]
	for kept != nil && kept.blocks[hash] != nil && len(chain) < len(kept.blocks) && (len(chain) == 0 || l.from.Base == nil || entry.IndexOfBlock(l.from.Have, hash) < 0) {
		if chain = append(chain, kept.blocks[hash]); kept.blocks[hash].Patch == nil {
			break
		}
		hash = wire.Hash(kept.blocks[hash].Patch.Base)
	}
	l.downloads.mu.Unlock()
	if len(chain) > 0 && chain[len(chain)-1].Patch != nil && l.from.Base != nil {
		data, _ = l.readBlock(l.from.Base, hash)
	}
	for _, block := range slices.Backward(chain) {
		var err error
		if data, err = blockcodec.Decode(block, data); err != nil {
			return nil
		}
	}
	return data
}
