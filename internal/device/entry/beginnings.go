package entry

// DropBeginnings goes back to the last save that is no mere beginning, or else to the first.
func (e *Entry) DropBeginnings() {
	for e.Unsent = nil; e.Saved.GetBeginning() && len(e.Earlier) > 0; {
		last := len(e.Earlier) - 1
		e.Saved, e.Earlier = e.Earlier[last], e.Earlier[:last]
		e.Saved.Parent = nil
	}
}
