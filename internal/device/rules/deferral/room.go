package deferral

// ShortOfRoom reports whether the servers' latest word was that new content does not fit.
func (s *State) ShortOfRoom() bool { return s.last.LacksRoom() }

// UploadsInTurn reports whether only the folder's oldest save may upload. Otherwise later
// ones, which cannot be committed before it, could take the room that it needs.
func (s *State) UploadsInTurn() bool { return s.inTurn }

// Drained notes that the folder has no upload left waiting.
func (s *State) Drained() { s.inTurn = false }
