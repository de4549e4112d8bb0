package content

import (
	"cmp"
	"slices"

	"vouch/internal/device/store/record"
)

// Redo finishes each Apply that a crash or an error cut short. Until then its body
// must not be judged by its bytes.
func (s *Store) Redo() error { return s.redo(func(*Version) bool { return true }) }

// redo applies the torn versions that pick, which runs with the store locked, chooses.
func (s *Store) redo(pick func(*Version) bool) (failure error) {
	var torn []*Version
	s.mu.Lock()
	for v := range s.torn {
		if pick(v) && !v.body.abandoned() {
			v.retain()
			torn = append(torn, v)
		}
	}
	s.mu.Unlock()
	slices.SortFunc(torn, func(a, b *Version) int { return cmp.Compare(a.state.Order, b.state.Order) })
	for _, v := range torn {
		_, err := v.Apply()
		failure = cmp.Or(failure, err)
		v.Close()
	}
	return failure
}

// waitsFor reports whether a torn version would undo v if it were finished later.
func (v *Version) waitsFor(torn *Version) bool {
	return torn.body == v.body && torn.state.Order < v.state.Order
}

// settleEarlier makes up for entries that were torn or rotten. The sync that settled an edit
// covered the earlier ones of its body, and applying one of those again would undo it.
func settleEarlier(drafts []*record.Replayed) {
	settled := map[uint64]bool{}
	for _, draft := range slices.Backward(drafts) {
		if body := draft.Sealed.GetBody(); draft.Applied {
			draft.Settled = draft.Settled || settled[body]
			settled[body] = draft.Settled
		}
	}
}
