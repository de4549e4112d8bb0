package intent

import (
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"vouch/internal/device/programs/aftermath"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/held"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/tree"
)

// Each finished draft is compared with the traces of unfinished ones. No edit may be under way, and the core may be unlocked meanwhile.

// asSave reads no more of a draft than some trace calls for.
func (j *Judge) asSave(n Inode) *held.Save {
	w, source := n.Draft(), j.core.BytesToCheck(n)
	s := &held.Save{Writing: j.writingOf(n), By: held.Program{Line: []finished.ID{0}}, Now: j.tick()}
	s.Size = n.Bytes().Size()
	if u := w.LastUse; u != nil {
		s.By, s.ChecksItsInput, s.Began = placeOf(u.program, u.Command()), u.ChecksItsInput(), u.opened
	} else if command := (finished.Command{Name: string(w.Writer)}); keepsHistory(command) { // It has come back from a crash.
		s.By.IsVersionControl, s.By.Unstashes = true, true
	}
	if e := j.entryOf(n); e.Entry != nil {
		s.IsEdit = w.Author.Edits(j.TargetOf(e))
	}
	read := func(isNeeded func(*held.Trace) bool, read func()) {
		if slices.ContainsFunc(j.ledger.Traces(), isNeeded) {
			j.whileEnding(w, func() { j.core.Unlocked(read) })
		}
	}
	mayEqual := func(t *held.Trace) bool { return s.Sum == 0 && s.Size > 0 && t.MayEqual(s.Print) }
	read(mayEqual, func() { s.Print = held.PrintOf(source, s.Size) })
	read(mayEqual, func() { s.Sum = held.SumOf(source, s.Size) })
	read(func(t *held.Trace) bool { return t.NeedsText(s) }, func() { s.Text = held.LikenessOf(source, s.Size) })
	s.Starts = map[int64]held.Print{}
	for _, t := range slices.DeleteFunc(slices.Clone(j.ledger.Traces()), func(t *held.Trace) bool { return !t.MayStandFor(s) }) {
		j.whileEnding(w, func() { j.core.Unlocked(func() { s.Starts[t.Size] = held.PrintOf(source, t.Size) }) })
	}
	j.awaitSums(w, s)
	for _, peer := range j.soundPeers(s) {
		j.whileEnding(w, func() { j.core.Unlocked(func() { s.HasSoundPeer = s.HasSoundPeer || j.isLastSave(peer, s.Print) }) })
	}
	return s
}

// soundPeers returns those of the traces that a save may equal.
func (j *Judge) soundPeers(s *held.Save) (peers []tree.Key) {
	for _, t := range j.ledger.Traces() {
		if t.Peer == 0 || !t.MayEqual(s.Print) {
			continue
		}
		for _, f := range j.core.Folders() {
			if e := j.core.Peek(f.Key(t.Peer)); e.GetAgreed() != nil && e.Doubt() == nil && !e.Saved.GetMadeFromHeld() {
				peers = append(peers, f.Key(t.Peer))
			}
		}
	}
	return peers
}

// awaitSums waits for the traces that a save may equal to have been read to their ends.
func (j *Judge) awaitSums(w *Draft, s *held.Save) {
	for t, done := range maps.Clone(j.reviews) {
		if t.MayEqual(s.Print) {
			j.whileEnding(w, func() { j.core.Unlocked(done) })
		}
	}
}

// weigh returns the traces that a draft is a copy of, and the reasons to mark it. One that was held is judged by what released it.
func (j *Judge) weigh(n Inode) (originals []*held.Trace, misgivings []string) {
	if j.ledger.IsEmpty() || n.Draft().Held != "" {
		return nil, nil
	}
	s := j.asSave(n)
	for _, t := range j.ledger.Traces() {
		switch found := t.Weigh(s); {
		case t.Draft == s.Draft:
		case found.IsCopy:
			originals = append(originals, t)
		case found.Misgiving != "":
			misgivings = append(misgivings, found.Misgiving)
		}
	}
	return originals, misgivings
}

// IsCopyOfHeld reports whether a draft would be held as that.
func (j *Judge) IsCopyOfHeld(n Inode) bool {
	originals, _ := j.weigh(n)
	return len(originals) > 0 && j.mayLeave(n)
}

func (j *Judge) checkTraces(n Inode) {
	w := n.Draft()
	originals, misgivings := j.weigh(n)
	for _, reason := range misgivings {
		w.Marks.Add(reason)
	}
	if len(originals) == 0 || !j.mayLeave(n) {
		w.isUnheld = w.isUnheld || len(originals) > 0
		return
	}
	w.Ended = w.Ended.Worse(held.Copied)
	for _, t := range originals {
		if t.Recovery == entry.Recovery_NEEDS_JOURNAL { // The journal that would mend a database mends its copy.
			w.Recovery = t.Recovery
		}
		if t.Ended != 0 { // They have brought it back, and only version control can do that again.
			t.Readers = nil
			j.ledger.Update(t)
		}
	}
}

// clearTraces hears that a person vouches for a draft's bytes.
func (j *Judge) clearTraces(n Inode) {
	if n.Draft().isAccepted = true; j.ledger.IsEmpty() {
		return
	}
	s := j.asSave(n)
	j.ledger.Clear(func(t *held.Trace) bool { return t.IsClearedBy(s) })
}

// mayUnstashOver reports version control that deletes a file to which it may bring back an unfinished one.
func (j *Judge) mayUnstashOver(p *seen.Program, command finished.Command, e tree.File) bool {
	if !keepsHistory(command) {
		return false
	}
	s := &held.Save{Writing: held.Writing{File: e.ID, Name: xxh3.Hash(e.Place.Name)}, By: placeOf(p, command)}
	return slices.ContainsFunc(j.ledger.Traces(), func(t *held.Trace) bool { return t.MayReturnTo(s) })
}

// noteSources runs once a draft is its inode's last save.
func (j *Judge) noteSources(n Inode, w *Draft) {
	for _, e := range j.entriesOf(n) {
		if w.isUnheld {
			j.core.Annotate(e.Key, func(saved *entry.Stored) { saved.MadeFromHeld = true })
			if made := e.Saved.GetContent(); made.GetSize() > 0 {
				j.ledger.NoteProduct(j.pathOf(e.Folder, e.Place), entry.SumOf(made))
			}
		}
		for _, t := range j.ledger.Traces() {
			if t.File == e.ID && !t.IsSucceeded {
				t.IsSucceeded = true
				j.ledger.Update(t)
			}
		}
	}
	how := aftermath.Sealing{Opener: finished.ID(w.Opener), Writer: string(w.Writer), Replaces: w.Truncated, Readers: w.readBy, Heirs: w.madeInto}
	if u := w.LastUse; u != nil && w.Recovery == entry.Recovery_UNRECOVERABLE && !u.IsLog(string(j.entryOf(n).Place.Name)) {
		how.Makers = u.Makers()
	}
	j.cfg.Aftermath.Sealed(j.entryOf(n), how)
	delete(j.unjudged, n.Number())
	for _, input := range w.inputs {
		j.awaitVerdict(n, input)
	}
}

// awaitVerdict has an inode's last save share the fate of a draft that it was made from.
func (j *Judge) awaitVerdict(n Inode, input *Draft) {
	mark := j.core.Marker(n)
	if input.isUnfinished() {
		mark(ofUnfinished, true)
		return
	}
	for source := range j.core.Drafts() {
		if source.Draft() != input {
			continue
		}
		if input.heirs == nil {
			input.heirs = map[uint64]func(string, bool){}
		}
		row := j.cfg.Aftermath.AwaitSource(j.entryOf(n))
		inode := n.Number()
		input.madeInto = append(input.madeInto, j.entryOf(n).Key)
		j.unjudged[inode] = append(j.unjudged[inode], input)
		input.heirs[inode] = func(reason string, holds bool) {
			if j.unjudged[inode] = slices.DeleteFunc(j.unjudged[inode], func(w *Draft) bool { return w == input }); len(j.unjudged[inode]) == 0 {
				delete(j.unjudged, inode)
			}
			if row.Delete(); holds {
				mark(reason, true)
				row.MarkIfMoved(reason)
			}
		}
	}
}

// noteInputs runs as a handle that has written ends, if one of its programs had an intake.
func (j *Judge) noteInputs(h *Handle, save finished.Save) {
	w, u, e := h.Inode.Draft(), h.Use, j.entryOf(h.Inode)
	if !u.FollowsItsInput(save) || e.Entry == nil {
		return
	}
	w.inputs = append(slices.DeleteFunc(w.inputs, func(input *Draft) bool { return slices.Contains(u.inputs, input) }), u.inputs...)
	if u.idleReader != nil && !u.idleReader.Edits(j.TargetOf(e)) {
		w.Marks.Add(held.ReadEarlier)
	}
	if u.productReader != nil && !u.productReader.Edits(j.TargetOf(e)) {
		w.Marks.Add(held.ReadProduct)
	}
}
