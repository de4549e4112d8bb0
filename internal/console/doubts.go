package console

import "vouch/internal/doubt"

// Doubted says why a revision's content may be wrong, or nothing.
func (r revisionRow) Doubted() string { return doubt.Of(r.Revision) }
