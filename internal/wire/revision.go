package wire

import "bytes"

// WroteContent tells a save from a move or a touch, which carry an earlier revision's content.
func (r *Revision) WroteContent() bool { return bytes.Equal(r.ContentId, r.Id) }
