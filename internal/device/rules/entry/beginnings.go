package entry

// DropBeginnings goes back to the last save that is no mere beginning, or else to the first.
func (e *Entry) DropBeginnings() {
	for e.Unsent = nil; e.Saved.GetBeginning() && len(e.Earlier) > 0; {
		last := len(e.Earlier) - 1
		e.Saved, e.Earlier = e.Earlier[last], e.Earlier[:last]
		e.Saved.Parent = nil
	}
}

// MakeBeginning counts every save so far as only the beginning of the draft's.
func (e *Entry) MakeBeginning() {
	for _, saved := range e.Copies() {
		saved.Beginning = true
	}
}

// WithBody returns what s shows, with its bytes kept where another's are.
func (s *Stored) WithBody(body *Stored) *Stored {
	s = s.CloneVT()
	s.Body, s.Record, s.Partial, s.Version, s.Fresh, s.Coming = body.Body, body.Record, body.Partial, body.Version, body.Fresh, false
	return s
}
