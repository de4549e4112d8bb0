package intake

import (
	"bytes"
	"encoding/gob"
	"slices"

	"vouch/internal/device/vfs"
)

// remains is what a log has that the core may lack.
type remains struct {
	frames  []frame
	reached int64
	things  map[vfs.Node]*thing
	persons map[int64][]person // By the end of their frame.
	// doubt, if set, is why the calls cannot be made again as they were.
	doubt string
}

// thing is a file or a directory that a log has made.
type thing struct {
	frame
	writes []frame
	size   int64
	// Its release, and its program's next file after that, end here. Zero is never.
	released, followed int64
}

// remainsOf reads a log that was left in some boot. It returns nil if nothing in it counts.
func remainsOf(data []byte, boot uint64) *remains {
	frames, isDamaged := parse(data)
	r := &remains{things: map[vfs.Node]*thing{}, persons: map[int64][]person{}}
	switch {
	case len(frames) == 0 || frames[0].Kind != began: // As a power cut may leave it.
		return nil
	case frames[0].Inode != boot && frames[0].Flags == 0:
		return nil
	case frames[0].Inode != boot:
		r.doubt = "the disk refused it after its program had been answered, and the machine has been started again since"
	case isDamaged || frames[0].Offset != logVersion:
		r.doubt = "the device stopped before it was stored, and the log of new files is damaged"
	}
	for i, f := range slices.Backward(frames) {
		if r.reached = max(r.reached, f.Reached); f.Kind == disowned {
			break
		}
		r.frames = frames[i:]
	}
	r.gather()
	for node, t := range r.things {
		if t.Kind == madeDirectory && t.end <= r.reached || t.followed != 0 && t.followed <= r.reached {
			delete(r.things, node)
		}
	}
	return r
}

func (r *remains) gather() {
	unfollowed := map[vfs.Process][]*thing{}
	for _, f := range r.frames {
		switch t := r.things[f.Node]; {
		case f.Kind == sawPrograms:
			var persons []person
			if gob.NewDecoder(bytes.NewReader(f.text)).Decode(&persons) != nil || len(persons) == 0 {
				r.doubt = "the device stopped before it was stored, and the log does not say what wrote it"
			}
			r.persons[f.end] = persons
		case f.makes():
			r.things[f.Node] = &thing{frame: f}
			for _, earlier := range unfollowed[f.Process] {
				earlier.followed = f.end
			}
			delete(unfollowed, f.Process)
		case t == nil:
		case f.Kind == wrote:
			t.writes, t.size = append(t.writes, f), f.Offset+int64(len(f.text))
		case f.Kind == released:
			t.released, unfollowed[t.Process] = f.end, append(unfollowed[t.Process], t)
		}
	}
}
