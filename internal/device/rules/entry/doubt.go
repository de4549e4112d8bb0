package entry

import "vouch/internal/wire"

// Doubt returns the mark on an entry's last save, or nil: this device's own word until the servers have answered it, and then theirs.
func (e *Entry) Doubt() *wire.Doubt {
	switch {
	case e.GetSaved() == nil:
		return nil
	case e.Saved.Doubt != nil && !e.isAnswered():
		return e.Saved.Doubt
	case e.Remote.GetDoubt() != nil && SameContent(e.Saved.Content, e.Remote.Content):
		return e.Remote.Doubt
	}
	return nil
}

// ForgetSentDoubt keeps a later op from bringing back a mark that somebody has settled.
func (e *Entry) ForgetSentDoubt() {
	if e.Saved.GetDoubt() != nil && e.isAnswered() {
		e.Saved.Doubt = nil
	}
}

func (e *Entry) isAnswered() bool { return e.Unsent == nil && !e.AttributesUnsent && e.ShowsRemote() }
