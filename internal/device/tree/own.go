package tree

import "vouch/internal/wire"

// SawOwn is wire.Op.SawOwn for an op that is about to be queued.
func SawOwn(h Host, o Op) bool {
	if o.Op.Verb != wire.Op_DELETE {
		return o.Op.Verb == wire.Op_MOVE && !h.HasOp(o.Key(), func(ahead Op) bool { return ahead.Op.Verb == wire.Op_DELETE })
	}
	isMove := func(ahead Op) bool { return ahead.Op.Verb == wire.Op_MOVE }
	k, place := o.Key(), o.Op.Place
	for range wire.MaxDepth + 1 {
		e := h.Get(k)
		switch {
		case e.IsRoot():
			return true
		case e.Entry == nil || !e.Alive() || e.Remote.Seq > o.Op.SavedAfter || h.HasOp(k, isMove):
			return false
		case k != o.Key():
			place = e.Whereabouts()
		}
		if !place.EqualVT(e.Remote.Place) {
			return false
		}
		k = o.Folder.Key(place.Directory)
	}
	return false
}
