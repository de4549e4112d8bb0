package content

import "vouch/internal/device/store/record"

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

// CopyOut durably copies an applied version whose body has moved on into a new body.
// It returns zero if the body still holds it.
func (v *Version) CopyOut() (ID, error) {
	defer v.Retain().Close()
	if !v.isFlat() || v.isCurrent() {
		return 0, nil
	}
	id := v.store.NewID()
	return id, v.copyToBody(id)
}
