package ahead

import "vouch/internal/device/finished"

// watch answers from the transaction's looks where it can.
type watch struct {
	finished.Watch
	looks      *Looks
	references int // A look that is under way holds one.
}

func (w *watch) Close() {
	if w.references--; w.references == 0 {
		w.Watch.Close()
	}
}

func answer[T any](w *watch, field func(*sight) *T, ask func() T) T {
	if s := find(w.looks.sights, w.Watch); s != nil {
		if found := field(s); found != nil {
			return *found
		}
	}
	w.looks.Late++
	return ask()
}

func (w *watch) Status() finished.Status {
	return answer(w, func(s *sight) *finished.Status { return &s.status }, w.Watch.Status)
}

func (w *watch) IsOccupied() bool {
	return answer(w, func(s *sight) *bool { return s.occupied }, w.Watch.IsOccupied)
}

func (w *watch) Written() uint64 {
	return answer(w, func(s *sight) *uint64 { return s.written }, w.Watch.Written)
}

func (w *watch) ErrorsGoTo() (uint64, bool) {
	found := answer(w, func(s *sight) *descriptor { return s.errors }, func() (d descriptor) {
		d.inode, d.known = w.Watch.ErrorsGoTo()
		return d
	})
	return found.inode, found.known
}

func (w *watch) Feeders() map[finished.ID]finished.Watch {
	feeders := answer(w, func(s *sight) (taken *map[finished.ID]finished.Watch) {
		taken, s.feeders = s.feeders, nil
		return taken
	}, w.Watch.Feeders)
	for id, feeder := range feeders {
		feeders[id] = &watch{feeder, w.looks, 1}
	}
	return feeders
}
