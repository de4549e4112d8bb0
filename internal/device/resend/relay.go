package resend

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"vouch/internal/wire"
)

// A rewind by an administrator has no device to send it again, and whoever moved a file may never return. So every member
// relays those, as ops whose ids are the same on all. A member may know less than the author, so a relayed move is weak:
// the servers drop it if the file has been moved meanwhile, and the author's own move follows it.

// Relaying is After for a revision that is not this device's. It ignores all but moves and an administrator's content.
func (w Work) Relaying(before, r *wire.Revision) Work {
	switch {
	case r.Deleted:
		return Work{}
	case r.ByAdministrator() && (r.WroteContent() || !alive(before) && r.Kind == wire.Kind_DIRECTORY):
		w = w.After(before, r)
		if w.Content, w.WroteSeq, w.Attributes = contentSum(r), r.Seq, 0; w.MovedSeq == r.Seq {
			w.Mover = xxh3.HashString(r.Device)
		}
	case alive(before) && !before.Place.EqualVT(r.Place) && r.ConflictOf == 0:
		w.Seq, w.TimeNs, w.SavedNs = r.Seq, r.TimeNs, r.SavedNs
		if w.Place, w.Mover = sum(r.Place), xxh3.HashString(r.Device); w.Content == 0 {
			w.Revision = wire.ID(r.Id)
		}
	}
	return w
}

// Barred says which devices may no longer write. A restore may be meant to undo what they did.
type Barred struct {
	self   bool
	movers map[uint64]bool
}

// Bar takes the decisions that a device keeps, for one of its folders.
func Bar(decisions []*wire.Restriction, folder uint64, device string) Barred {
	barred := Barred{movers: map[uint64]bool{}}
	for _, one := range decisions {
		if one.Permission == wire.Permission_WRITE || one.Kind == wire.Restriction_MEMBERSHIP && one.Folder != folder {
			continue
		}
		barred.movers[xxh3.HashString(one.Device)] = true
		barred.self = barred.self || one.Device == device && one.Kind == wire.Restriction_FREEZE
	}
	return barred
}

// Without leaves out a move that its author could not send, and everything if this device could not.
func (w Work) Without(barred Barred) Work {
	if barred.self {
		return Work{}
	} else if barred.movers[w.Mover] {
		w.Place = 0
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
	return moved || w.WroteSeq >= parting && w.Content == contentSum(last) && (head.Deleted || contentSum(head) != w.Content)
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
	} else {
		c.writes = rewound && relay.HasBytes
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
