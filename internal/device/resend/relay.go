package resend

import (
	"bytes"

	"vouch/internal/wire"
)

// A rewind by an administrator has no device to send it again. So every member relays it, as ops whose ids are the same on all.
// A member may not know what followed, so a relayed move is weak: the servers drop it if the file has been moved meanwhile.
// A device's move is never relayed. It would come without the saves before it, and under the wrong name.

// Relaying is After for an administrator's revision. It ignores all but content and moves.
func (w Work) Relaying(before, r *wire.Revision) Work {
	switch {
	case r.Deleted:
		return Work{}
	case r.WroteContent() || !alive(before) && r.Kind == wire.Kind_DIRECTORY:
		earlier := w
		w = w.After(before, r)
		w.Content, w.WroteSeq, w.Attributes, w.OverSeq = contentSum(r), r.Seq, 0, 0
		if alive(before) && earlier.Content == contentSum(before) {
			w.BuiltOn, w.OverSeq = earlier.Revision, earlier.WroteSeq
		}
	case alive(before) && !before.Place.EqualVT(r.Place) && r.ConflictOf == 0:
		w.Seq, w.TimeNs, w.SavedNs = r.Seq, r.TimeNs, r.SavedNs
		if w.Place = sum(r.Place); w.Content == 0 {
			w.Revision = wire.ID(r.Id)
		}
	}
	return w
}

// Apart gives work an id that is not its author's, whose op would otherwise share the fate of a member's.
func (w Work) Apart() Work {
	w.Revision = wire.ID(opID(w.Revision[:], 4))
	return w
}

// Lacks reports whether the servers' newest revision may lack what is to be relayed of last.
func (w Work) Lacks(head, last *wire.Revision, parting uint64) bool {
	if parting == 0 || w.Seq < parting || !alive(last) {
		return false
	}
	moved := !head.Deleted && w.Took(last.Place) && !head.Place.EqualVT(last.Place)
	// A rewind that undid another is sent even over equal content, or a member who saw only the first would send that unopposed.
	return moved || w.WroteSeq >= parting && w.Content == contentSum(last) && (head.Deleted || contentSum(head) != w.Content || w.OverSeq >= parting)
}

func relayID(parent []byte, place *wire.Place) []byte {
	encoded, _ := place.MarshalVT() // It has no way to fail.
	return opID(append(encoded, parent...), 3)
}

// isRelayed reports whether a revision is only a member's word, straight after the one before.
// Whoever makes a directory under an id that the lost history knows is one.
func isRelayed(r, before *wire.Revision) bool {
	if before == nil {
		return r.Kind == wire.Kind_DIRECTORY && len(r.Parent) == 0
	}
	return r.IsRelayedMove() && bytes.Equal(r.Parent, before.Id)
}

// decideAll adds what is relayed to the device's own change.
func (f *File) decideAll() change {
	own, relay := change{File: f}, f.Relay
	if f.Work.Seq != 0 {
		own = f.decide()
	}
	if relay == nil || f.Last == nil || relay.base == nil {
		return own
	}
	relay.Last = f.Last
	c := change{File: relay, relaysMove: true, relaysContent: true}
	c.moves = alive(relay.base) && alive(relay.head) && relay.movedHere() && !relay.stirred
	if rewound := !relay.kept && relay.Work.WroteSeq >= f.Parting && relay.Work.Content == contentSum(f.Last); f.Last.Kind == wire.Kind_DIRECTORY {
		c.creates = rewound && relay.head == relay.base && !alive(relay.head)
	} else { // Whoever has written the file since knows better. History or the quarantine keeps the content.
		c.writes = rewound && relay.HasBytes && (relay.head == relay.base || alive(relay.head) && bytes.Equal(relay.head.ContentId, relay.base.ContentId))
	}
	switch {
	case own.creates || own.writes || own.moves || own.setsAttributes:
		if c.moves && !own.moves && f.base == relay.base {
			own.moves, own.relaysMove = true, true
		}
		return own
	case c.creates || c.writes || c.moves:
		c.rebases = c.creates || c.writes || contentSum(relay.base) == contentSum(f.Last)
		return c
	}
	return own
}
