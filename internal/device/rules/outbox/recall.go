package outbox

import (
	"bytes"

	"vouch/internal/device/rules/entry"
	"vouch/internal/wire"
)

// LastUntriedSave returns which of a file's ops carries its last save, if no commit
// has had that or a later one since the client started, and none of them races a colleague's.
func LastUntriedSave[O Op](ops []O, e *entry.Entry) (save O, found bool) {
	parent := e.Remote.GetId()
	for _, o := range ops {
		p := o.pending()
		if p.Op.Verb == wire.Op_CREATE || p.Op.Verb == wire.Op_WRITE {
			save, found = o, true
		}
		if !bytes.Equal(p.Op.Parent, parent) || p.Resent != nil || p.Op.Verb == wire.Op_DELETE {
			return save, false
		}
		parent, found = p.Op.Id, found && p.IsUntried()
	}
	return save, found && bytes.Equal(parent, e.Agreed.GetParent())
}
