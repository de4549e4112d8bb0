package content

import "vouch/internal/device/record"

// OnRemovedBody reports whether Remove was called for the body that its manifest names.
func (v *Version) OnRemovedBody() bool {
	v.store.mu.Lock()
	defer v.store.mu.Unlock()
	return v.body.doomed.Load()
}

// Fork has Apply give an overlay a body of its own, because something else still
// needs its base's body as it is. It does nothing to any other version.
func (v *Version) Fork() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.flat || !v.state.Overlay || v.state.Applied || v.state.Forked {
		return nil
	}
	return v.log(&record.Entry{Fork: true})
}
