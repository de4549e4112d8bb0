package seen

import (
	"cmp"
	"slices"
)

// Text passes between programs in ways that cannot be followed, such as the clipboard. So a program
// that has not known a file works for the last one on its device that read it, which may have ended long ago.

// maxReadPaths is how many paths have their readers remembered.
const maxReadPaths = 16384

// reading is the device's knowledge of a path. Its reader's record has the rest.
type reading struct {
	reader *Program
	at     int64
}

// readings are a path's last, and the last that took its text somewhere. A mere look, as by a search, does not outdate a copy.
type readings struct{ last, copied reading }

// pathReadings allows for rsync, which reads a file alike to copy it and to replace it. Its own writes go by those before its reading.
type pathReadings struct {
	now, before readings
	copies      []reading // The last to each place, oldest first.
}

func (r readings) both() []reading { return []reading{r.copied, r.last} }

// behind returns a reader who has missed the colleague's content in the target, or nil.
func (r readings) behind(t Target) *Program {
	for _, old := range r.both() {
		if old.isBehind(t) {
			return old.reader
		}
	}
	return nil
}

// isBehind is false of content that was on the device already, and that a program there has only moved to the path.
func (r reading) isBehind(t Target) bool {
	known, knows := r.reader.own(t)
	return knows && t.Theirs != 0 && t.Arrived > r.at && !known.covers(t.Version, Replace)
}

func (r reading) isCurrent(t Target) bool {
	known, knows := r.reader.own(t)
	return knows && known.covers(t.Version, Replace)
}

// readingsOf returns those by which p is judged.
func (p *Program) readingsOf(t Target) readings {
	all, _ := p.table.readings.Peek(t.Path)
	r := all.now
	if last := r.last.reader; p.info.Compares && last != nil && last.info.Compares && last.info.Image == p.info.Image {
		r = all.before
	}
	if slices.ContainsFunc(all.copies, func(old reading) bool { return old.isBehind(t) }) {
		if given := p.givenCopy(all.copies, t); given.reader != nil {
			r.copied = given
		}
	}
	return r
}

// noteReading reports whether p itself counts as having read the target. A person who has
// it shown on a terminal chooses what replaces it, so that ends the hold of an old copy.
func (p *Program) noteReading(t Target) (counts bool) {
	if p.refresh(); p.info.OnlyLooks {
		return true
	}
	all, _ := p.table.readings.Peek(t.Path)
	before := all.now
	if p.info.Compares {
		before = p.readingsOf(t)
	}
	all.now, all.before = readings{reading{p, p.table.now()}, before.copied}, readings{}
	counts = !p.info.Compares || before.behind(t) == nil
	if p.noteCopier(t); p.isFilter() || p.info.Copies {
		all.now.copied, all.copies = all.now.last, p.withCopy(all.copies, t, counts)
	} else if p.info.ShowsText && p.info.HasTerminal {
		ends := func(old reading) bool { return old.isBehind(t) && !p.isInJobOf(old.reader) }
		if all.copies = slices.DeleteFunc(all.copies, ends); ends(before.copied) {
			all.now.copied = reading{}
		}
	}
	if p.info.Compares {
		all.before = before
	}
	if all.now.copied == all.now.last && counts { // p has yet to record it.
		p.table.readings.Add(t.Path, all)
		p.table.log(copyEntry(t.Path, reading{p.standInKnowing(t, recordOf(t, ByReading)), all.now.copied.at}))
	} else {
		p.table.setReadings(t.Path, all)
	}
	return counts
}

// noteRelay has a filter's output hold what a child has read for it, as that of diff3 does.
func (l listener) noteRelay(t Target) {
	if r, _ := l.own(t); r.Source == ByChild && !l.isShell() && !l.info.IsWrapper && l.isFilter() {
		l.noteReading(t)
	}
}

// BeginOverwrite runs before p's write over the target is judged. Version control keeps what it replaces, so it works for nobody.
func (p *Program) BeginOverwrite(t Target) {
	if p.source = nil; t.Theirs == 0 {
		return
	} else if p.refresh(); p.IsVersionControl() || p.Knows(t) || p.hasFreshInput(t) {
		return
	}
	if r := p.readingsOf(t); p.chosen == t.File {
		p.table.setReadings(t.Path, pathReadings{})
	} else if reader := r.behind(t); reader != nil {
		p.source = reader.standIn(t)
		all, _ := p.table.readings.Peek(t.Path)
		for i := range all.copies {
			all.copies[i].pass(reader, p.source)
		}
		r.copied.pass(reader, p.source)
		r.last.pass(reader, p.source)
		p.table.setReadings(t.Path, pathReadings{now: r, copies: all.copies})
	}
}

func (r *reading) pass(from, to *Program) {
	if r.reader == from {
		r.reader = to
	}
}

// standIn returns a reader with p's knowledge of the target alone. Those who work for it share a conflict copy, which is not p's own.
func (p *Program) standIn(t Target) *Program {
	if p.isStandIn {
		return p
	}
	known, _ := p.own(t)
	return p.standInKnowing(t, known)
}

func (p *Program) standInKnowing(t Target, known Record) *Program {
	q := &Program{table: p.table, process: p.process, info: p.info, parent: p.parent, output: p.output, named: p.named, isStandIn: true}
	known.File = cmp.Or(known.File, t.File)
	known.Path, q.info.Stamp, q.info.IsShell = t.Path, gone, false
	known.endCopy()
	q.list(&dated{Record: known})
	return q
}

// noteMovedAway ends a mere look's hold on a path, if the content that it missed is kept elsewhere.
func (t *Table) noteMovedAway(from Target) {
	if all, _ := t.readings.Peek(from.Path); all.now.last.isBehind(from) {
		t.setReadings(from.Path, pathReadings{now: readings{copied: all.now.copied}, copies: all.copies})
	}
}

// noteCopier keeps the last copy of a file by each of a few batches, until that batch reads the file again.
func (p *Program) noteCopier(t Target) {
	copiers, had := p.table.copiers.Peek(t.File)
	if !p.info.Copies && !had {
		return
	}
	if copiers = slices.DeleteFunc(copiers, func(old reading) bool { return old.reader.isInBatchOf(p) }); p.info.Copies {
		copiers = append(slices.Delete(copiers, 0, max(0, len(copiers)+1-maxCopies)), reading{p, p.table.now()})
	}
	p.table.copiers.Add(t.File, copiers)
}

// BeginRemoval runs before p's deletion or move of the target is judged. That brings no old text
// back, so it only counts on a copy that its own job has made, as in `tar cf /tmp/a.tar d && rm -r d`. The file may have been moved since.
func (p *Program) BeginRemoval(t Target) {
	all, _ := p.table.readings.Peek(t.Path)
	copiers, _ := p.table.copiers.Peek(t.File)
	p.source = nil
	for _, old := range slices.Concat(copiers, all.now.both()) {
		if old.isBehind(t) && (old.reader.info.Copies || old.reader.outlet() != kept) && old.reader.isInBatchOf(p) && !p.Knows(t) {
			p.source = old.reader
		}
	}
}

// setReadings logs a path's last copy, since that outlasts the client. A save over an unread one is marked without the rest.
func (t *Table) setReadings(path uint64, all pathReadings) {
	old, _ := t.readings.Peek(path)
	if t.readings.Add(path, all); old.now.copied != all.now.copied {
		t.log(copyEntry(path, all.now.copied))
	}
}

func copyEntry(path uint64, copied reading) Entry {
	known, knows := copied.reader.own(Target{Path: path})
	if known.Path = path; !knows {
		copied.at = 0
	}
	return Entry{Kind: ofCopy, Gaps: Gaps{Reads: copied.at}, Record: known}
}

func (t *Table) loadCopy(e Entry) {
	if t.readings.Remove(e.Path); e.Gaps.Reads != 0 {
		reader := (&Program{table: t}).standInKnowing(Target{Path: e.Path}, e.Record)
		t.readings.Add(e.Path, pathReadings{now: readings{copied: reading{reader, min(e.Gaps.Reads, t.now())}}})
	}
}
