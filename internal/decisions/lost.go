package decisions

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"vouch/internal/device/rules/safe"
	"vouch/internal/wire"
)

// Restrictions returns those among some decisions, each once, in the order in which they were made.
// The control group itself knows which of them it has lost.
func Restrictions(all []*wire.Decision) (list []*wire.Restriction) {
	listed := map[string]bool{}
	for _, d := range all {
		if encoded, _ := d.Restriction.MarshalVT(); d.Restriction != nil && !listed[string(encoded)] {
			list, listed[string(encoded)] = append(list, d.Restriction), true
		}
	}
	slices.SortStableFunc(list, func(a, b *wire.Restriction) int {
		return cmp.Or(cmp.Compare(a.Restored, b.Restored), cmp.Compare(a.Version, b.Version))
	})
	return list
}

// Order is one as it was first given, with each time that it was carried out or waived.
type Order struct {
	*wire.Order
	TimeNs  int64
	Records []*wire.Decision
}

// Orders returns those among some decisions, in the order in which they were given.
func Orders(all []*wire.Decision) (orders []*Order) {
	byID := map[string]*Order{}
	for _, d := range slices.SortedStableFunc(slices.Values(all), func(a, b *wire.Decision) int { return cmp.Compare(a.TimeNs, b.TimeNs) }) {
		if d.Order == nil {
			continue
		}
		id := string(d.Order.Id)
		if byID[id] == nil {
			byID[id] = &Order{Order: d.Order, TimeNs: d.TimeNs}
			orders = append(orders, byID[id])
		}
		if o := byID[id]; !slices.ContainsFunc(o.Records, d.EqualVT) {
			o.Records = append(o.Records, d)
		}
	}
	return orders
}

// Name is how people refer to it.
func (o *Order) Name() string { return hex.EncodeToString(o.Id[:min(len(o.Id), 4)]) }

// About describes it to people.
func (o *Order) About() string {
	return fmt.Sprintf("order %s of %s, to %s", o.Name(), time.Unix(0, o.TimeNs).UTC().Format(time.RFC3339), o.Action)
}

// IsWaived reports an order that an administrator has had a restore undo.
func (o *Order) IsWaived() bool {
	return slices.ContainsFunc(o.Records, func(d *wire.Decision) bool { return d.Order.Waived })
}

// Undoing describes the work that it undid, for authors who may send that again. It is nil if it undid none.
func (o *Order) Undoing() *wire.Undoing {
	if o.Rewind == nil && !o.Empty {
		return nil
	}
	return o.Seen()
}

// Seen describes the history that it was given in.
func (o *Order) Seen() *wire.Undoing {
	return &wire.Undoing{Folder: o.Folder.Id, Through: o.Through, End: o.End, Forks: o.Forks, Spared: o.Spared, ToTimeNs: o.Rewind.GetToTimeNs(), Device: o.Rewind.GetDevice()}
}

// MayDrop reports whether it is safe to drop history again, in a folder that has only up to a position of what the order first saw.
// It is not if a member went on to use the folder's content anew: the drop could then take the only copy of a file that it had left.
func (o *Order) MayDrop(through uint64) bool { return o.Recalled <= through }

// History is a folder's, as the servers have it now.
type History struct {
	Head, Expired *wire.Cursor
	Forks         []*wire.Fork
	Undoings      []*wire.Undoing
	Recalled      uint64 // As in wire.FolderState.
	// TimeOf returns when the revision at a retained position was committed.
	TimeOf func(seq uint64) (int64, error)
}

// Shares returns the last position that a history has in common with the one in which an order was carried out,
// up to just past the order's end. It has all that the order did if that is past the end.
func (h History) Shares(record *wire.Order) (seq uint64, _ error) {
	end := record.End.GetSeq()
	if seq = min(end+1, h.Head.GetSeq()); h.Parts(record) {
		seq = min(seq, parting(record.Forks, h.Forks)-1)
	}
	// Servers that are rolled back record no fork. What they commit afterwards is later than the order's end.
	shared, doubted := h.Expired.GetSeq(), min(seq, end)
	for probe := doubted; shared < doubted; probe = (shared + doubted + 1) / 2 {
		switch at, err := h.TimeOf(probe); {
		case err != nil:
			return 0, err
		case at > record.End.TimeNs && record.End.TimeNs != 0:
			doubted, seq = probe-1, probe-1
		default:
			shared = probe
		}
	}
	return seq, nil
}

// Parts reports a restore or a recovery between a history and an order's.
func (h History) Parts(record *wire.Order) bool { return parting(record.Forks, h.Forks) != 0 }

func parting(ours, theirs []*wire.Fork) uint64 {
	var forks [2][]safe.Fork
	for i, list := range [][]*wire.Fork{ours, theirs} {
		for _, fork := range list {
			forks[i] = append(forks[i], safe.Fork{ID: fork.Id, Seq: fork.Seq})
		}
	}
	return safe.Parting(forks[0], forks[1])
}

// Has reports whether a history may have something of what an order did when it was recorded.
func (h History) Has(record *wire.Order) (bool, error) {
	shared, err := h.Shares(record)
	if record.DropHistory && !record.Empty {
		return h.Expired.GetSeq() >= record.Through, err
	}
	return shared >= record.End.GetSeq() || record.Purges == nil && shared > record.Through, err
}

// Lacks reports whether a history may lack what an order did, and how far the order reaches in it.
// logged says whether the cluster still has a record. A repeat that found less than this history has does not count.
func (h History) Lacks(o *Order, logged func(*wire.Decision) bool) (lacks bool, through uint64, _ error) {
	var has bool
	var done, retained uint64
	for _, d := range o.Records {
		shared, err := h.Shares(d.Order)
		if err != nil {
			return false, 0, err
		}
		end, kept, reach := d.Order.End.GetSeq(), !h.Parts(d.Order) && logged(d), min(shared, d.Order.Through)
		// All that a rewind does is in the folder's log. Other orders end in a command that only a later revision proves.
		if shared >= end && (kept || d.Order.Rewind != nil && end > 0) || shared > end && h.Parts(d.Order) {
			has, done = true, max(done, reach)
		} else if through = max(through, reach); reach > h.Expired.GetSeq() { // What has expired only passes for shared.
			retained = max(retained, reach)
		}
	}
	if has && done >= retained {
		return false, 0, nil
	}
	return true, through, nil
}
