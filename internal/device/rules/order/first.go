package order

// First returns the earliest turn that is held, or zero.
func (w *Waiting) First() uint64 {
	if len(w.turns) == 0 {
		return 0
	}
	return w.turns[0]
}
