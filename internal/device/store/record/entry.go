package record

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"vouch/internal/wire"
)

// A journal is a series of frames, each complete in itself, so damage to one
// costs only the draft that it belongs to:
//
//	magic (3) | version (1) | length (4) | CRC-32C of version and entry (4) | Entry
const (
	magic      = "\xf5vj"
	headerSize = 12
)

func appendFrame(frames []byte, entry *Entry) []byte {
	size, start := entry.SizeVT(), len(frames)
	frames = append(frames, make([]byte, headerSize+size)...)
	frame := frames[start:]
	_, _ = entry.MarshalToSizedBufferVT(frame[headerSize:]) // It fails only for foreign message types.
	copy(frame, magic)
	frame[3] = formatVersion
	binary.LittleEndian.PutUint32(frame[4:], uint32(size))
	binary.LittleEndian.PutUint32(frame[8:], frameSum(frame))
	return frames
}

func frameSum(frame []byte) uint32 { return Sum(frame[headerSize:]) ^ uint32(frame[3]) }

// nextFrame returns the first sound frame and what follows it.
func nextFrame(data []byte) (frame, rest []byte) {
	for {
		at := bytes.Index(data, []byte(magic))
		if at < 0 || len(data)-at < headerSize {
			return nil, nil
		}
		data = data[at:]
		end := headerSize + int64(binary.LittleEndian.Uint32(data[4:]))
		// Zeros after the magic would pass for an empty frame of version zero.
		if end > headerSize && end <= int64(len(data)) && frameSum(data[:end]) == binary.LittleEndian.Uint32(data[8:]) {
			return data[:end], data[end:]
		}
		data = data[1:]
	}
}

// Replayed is a draft as a journal left it.
type Replayed struct {
	*Draft
	// Rotten means that an entry is missing which had been synced. A gap with no
	// such proof is a torn tail, and the draft stands as it was before the gap.
	Rotten bool

	syncAfterGap bool
}

// Replay folds a journal into its drafts, oldest first. An entry with no id
// keeps the last order, so that none is used again once its draft is forgotten.
func Replay(data []byte) (_ []*Replayed, lastOrder uint64, err error) {
	drafts := map[uint64]*Replayed{}
	for frame, rest := nextFrame(data); frame != nil; frame, rest = nextFrame(rest) {
		if frame[3] != formatVersion {
			return nil, 0, fmt.Errorf("the journal of drafts has format %d; this build reads %d", frame[3], formatVersion)
		}
		entry := new(Entry)
		if entry.UnmarshalVT(frame[headerSize:]) != nil || !entry.valid() {
			continue
		}
		switch draft := drafts[entry.Id]; {
		case entry.Id == 0:
			lastOrder = max(lastOrder, entry.Seq)
		case draft == nil && entry.Whole != nil:
			if entry.Whole.CurrentSum == nil { // An earlier release wrote it.
				entry.Whole.sumAfresh()
			}
			drafts[entry.Id], lastOrder = &Replayed{Draft: entry.Whole}, max(lastOrder, entry.Whole.Order)
		case draft == nil, entry.Seq <= draft.Seq:
		case entry.Seq == draft.Seq+1:
			draft.fold(entry)
		default:
			// Nothing follows a draft's sync, or the beginning of its first, until the journal is durable.
			draft.Rotten = draft.Rotten || draft.syncAfterGap
			draft.syncAfterGap = entry.Sync != entry.Syncing && draft.Sealed == nil
			draft.Retired = draft.Retired || entry.Retire
			draft.Forked = draft.Forked || entry.Fork
		}
	}
	return oldestFirst(drafts), lastOrder, nil
}

func oldestFirst[D interface{ GetOrder() uint64 }](drafts map[uint64]D) []D {
	return slices.SortedFunc(maps.Values(drafts), func(a, b D) int { return cmp.Compare(a.GetOrder(), b.GetOrder()) })
}

func (d *Draft) fold(entry *Entry) {
	d.Seq = entry.Seq
	if entry.Change != nil {
		first, last := d.Current.BlocksTouched(entry.Change)
		others := d.GetCurrentSum() ^ d.Current.SumOf(first, last)
		d.Current.change(entry.Change, d.Synced)
		d.CurrentSum = new(others ^ d.Current.SumOf(first, last))
		d.Clean, d.Syncing = false, false
	}
	if entry.Label != nil {
		d.relabel(entry.Label)
	}
	if entry.Sealed != nil {
		d.Sealed = entry.Sealed
	}
	if entry.Base != nil {
		d.Base = entry.Base
	}
	if entry.Sync && !d.Clean {
		d.Synced, d.Clean, d.Marked = d.Current.share(), true, false
	}
	raise(&d.Syncing, entry.Syncing)
	raise(&d.Marked, entry.Mark)
	if entry.Apply && d.Forked {
		d.Forked = false // It has a body of its own now.
	}
	raise(&d.Forked, entry.Fork)
	raise(&d.Applied, entry.Apply)
	raise(&d.Settled, entry.Settle)
	raise(&d.Retired, entry.Retire)
}

// maxFormerLabels bounds what a file that is renamed again and again costs.
const maxFormerLabels = 8

// relabel remembers the old label. A crash can undo a rename in the index and not
// here, or the reverse, so the last label alone would not find the save on the servers.
func (d *Draft) relabel(label *Label) {
	if d.Label != nil && !d.Label.EqualVT(label) && !slices.ContainsFunc(d.Former, d.Label.EqualVT) {
		if d.Former = append(d.Former, d.Label); len(d.Former) > maxFormerLabels {
			d.Former = slices.Delete(d.Former, maxFormerLabels/2, maxFormerLabels/2+1)
		}
	}
	d.Label = label
}

// raise does not touch a flag that stays as it is, so others may be reading it.
func raise(flag *bool, up bool) {
	if up {
		*flag = true
	}
}

// Rewind takes a draft back to its last sync, before a journal takes it over.
func (d *Draft) Rewind() {
	d.Current, d.Clean = d.Synced.share(), true
	d.sumAfresh()
	d.Unseal()
}

func (d *Draft) sumAfresh() { d.CurrentSum = new(d.Current.Sum()) }

// IsIntact reports whether the layout is what its changes made it.
func (d *Draft) IsIntact() bool { return d.Current.Sum() == d.GetCurrentSum() }

// Unseal takes back a seal, before a journal takes the draft over.
func (d *Draft) Unseal() { d.Sealed, d.Applied, d.Settled = nil, false, false }

func (e *Entry) valid() bool {
	whole := e.Whole
	return e.Change.valid() && e.Sealed.valid() && e.Base.valid() && (whole == nil ||
		whole.Id == e.Id && whole.Current != nil && whole.Current.valid() && whole.Synced.valid() &&
			whole.Base.valid() && whole.Sealed.valid() && (whole.Base != nil || !whole.Overlay))
}

func (c *Change) valid() bool {
	return c == nil || 0 <= c.Offset && c.Offset <= c.Size && c.Size <= wire.MaxFileSize && validSlots(c.Pages) &&
		0 <= c.Holes && c.Holes <= PageCount(c.Size)-c.Offset/PageSize-int64(len(c.Pages)/SlotSize)
}

func (f *Frozen) valid() bool {
	return f == nil || f.Size <= wire.MaxFileSize && len(f.Hashes) == wire.BlockCount(f.Size)*wire.HashSize
}

func (l *Layout) valid() bool {
	for _, slots := range l.GetBlocks() {
		if !validSlots(slots) {
			return false
		}
	}
	return l == nil || 0 <= l.Inherited && l.Inherited <= l.Size && l.Size <= wire.MaxFileSize
}

func validSlots(slots []byte) bool {
	for slot := range slices.Chunk(slots, SlotSize) {
		if len(slot) != SlotSize || Source(slot[0]) > SideB {
			return false
		}
	}
	return true
}
