package campaign

import (
	"bytes"
	"maps"
	"slices"
	"strings"
)

// editChecker judges a round in which programs and a colleague edit the same documents. It knows
// what they read and wrote, and what the servers hold. It checks these promises:
//
//   - A colleague's edit ends in a living file, unless the colleague deleted it, or it was replaced by a
//     program that never knew the file, or deleted by one that had read it or that deleted it twice.
//   - So does a save here, unless someone here or a colleague who had read it then replaced or deleted it.
//   - While nobody races, there is no conflict copy of an append, nor of a save by a program that has read
//     the current content or has missed only saves made on this device, nor by one that has never known the
//     file, unless the device's last reading of it missed a colleague's save.
type editChecker struct {
	breach func(kind Breach, format string, args ...any)

	documents map[string]*document
	short     bool // The client lacks what it needs to keep track of programs.
	last      mark
	theirs    marks
	discarded marks           // By the colleague, who had read them.
	owed      map[mark]string // The edits that must end in a living file, and their documents.
	synced    map[mark]string // Those that must at least be in history.
	unopposed map[mark]string // Those that must be no conflict copy.
	parts     digests         // Of every document that anyone finished.
}

// document is what has become of one name since the device last caught up.
type document struct {
	// surprises counts what may have changed it in a way that a program here cannot be expected to know.
	surprises, settled int // Now, and when the device last caught up with no save under way.
	current            []byte
	saving             bool
	isArriving         bool // A colleague has saved it since the device last caught up.
	wasRead, isMissed  bool // On the device, whose last reading may lack a colleague's save.
	sent               []*edit
	openedBy           []*knowledge // Those who opened it and read nothing.
}

// knowledge is what one program has done with one document.
type knowledge struct {
	buffer      []byte // What it last read or saved. Nil if neither.
	hasRead     bool
	calmAt      int      // The document's surprises when the buffer was current, or zero.
	backups     []string // The names to which it has moved the file.
	deleted     marks    // The edits that there were when it last deleted the file.
	mayKnow     bool     // It has touched the file, if only to fail.
	mayHaveRead bool     // It has opened the file in a way that can read.
	forgotten   bool     // The device was made to lose its record.
}

// edit is one save or deletion by a program on the device.
type edit struct {
	name      string
	mark      mark
	by        *knowledge
	base      []byte // What it has in hand. Nil for a job that regenerates the file.
	backup    string
	inChild   bool
	appends   bool
	unopposed bool
}

func newEditChecker(breach func(Breach, string, ...any)) *editChecker {
	return &editChecker{
		breach: breach, documents: map[string]*document{}, theirs: marks{}, discarded: marks{}, parts: digests{},
		owed: map[mark]string{}, synced: map[mark]string{}, unopposed: map[mark]string{},
	}
}

func (c *editChecker) document(name string) *document {
	if c.documents[name] == nil {
		c.documents[name] = &document{surprises: 1}
	}
	return c.documents[name]
}

func (d *document) calm() bool { return d.settled == d.surprises }

// surprise ends the promise of no conflict for every save that the servers may not have yet.
func (d *document) surprise() {
	d.surprises++
	for _, e := range d.sent {
		e.unopposed = false
	}
}

func (c *editChecker) newMark() mark {
	c.last++
	return c.last
}

func (c *editChecker) finishing(data []byte) {
	page, body := partsOf(data)
	c.parts[digestOf(page)], c.parts[digestOf(body)] = true, true
}

func (c *editChecker) colleagueSaves(name string, m mark, data []byte) {
	d := c.document(name)
	d.surprise()
	d.isArriving, d.isMissed = true, d.wasRead
	c.finishing(data)
	c.theirs[m], c.owed[m] = true, name
}

func (c *editChecker) colleagueDeletes(name string, read []byte) {
	c.document(name).surprise()
	maps.Copy(c.discarded, marksIn(read))
	c.excuse(marksIn(read))
}

func (c *editChecker) surpriseAll() {
	for _, d := range c.documents {
		d.surprise()
	}
}

func (c *editChecker) excuse(gone marks) {
	maps.DeleteFunc(c.owed, func(m mark, _ string) bool { return gone[m] })
}

// looked hears that any program on the device has read a document.
func (c *editChecker) looked(name string) {
	d := c.document(name)
	d.wasRead, d.isMissed = true, d.isArriving || d.isMissed && !d.calm() // The name may show a stale save.
}

// mayHaveLooked hears of an open that could read, which counts unless its program is stale.
func (c *editChecker) mayHaveLooked(name string) {
	d := c.document(name)
	d.wasRead, d.isMissed = true, d.isArriving || d.isMissed
}

func (c *editChecker) read(name string, by *knowledge, data []byte) {
	c.looked(name)
	c.checkWhole(WrongRead, name+" was read", data)
	by.buffer, by.hasRead, by.mayKnow, by.mayHaveRead, by.forgotten, by.calmAt = data, true, true, true, false, 0
	if d := c.document(name); d.calm() {
		by.calmAt = d.surprises
	}
}

// opened allows for an open's being taken for a read, which the kernel may serve from its cache. That can
// cost a conflict copy if the name was showing a save on its way into one, or one that is then lost. It excuses no loss.
func (c *editChecker) opened(name string, by *knowledge) {
	d := c.document(name)
	if d.openedBy = append(d.openedBy, by); !d.calm() {
		by.forget()
	}
}

func (c *editChecker) checkWhole(kind Breach, what string, data []byte) {
	if page, body := partsOf(data); !c.parts[digestOf(page)] || !c.parts[digestOf(body)] {
		c.breach(kind, "%s as %d bytes that nobody saved", what, len(data))
	}
}

// begin starts an edit. A child is handed what its parent has read, and nothing of a file that the parent has only written.
func (c *editChecker) begin(name string, by *knowledge, inChild, appends bool) *edit {
	d, e := c.document(name), &edit{name: name, mark: c.newMark(), by: by, inChild: inChild, appends: appends}
	if by.hasRead || !inChild {
		e.base = by.buffer
	}
	stranger := (!by.mayKnow || inChild && !by.mayHaveRead) && !d.isMissed
	current := e.base != nil && !by.forgotten && (by.calmAt == d.surprises || len(d.sent) == 0 && bytes.Equal(e.base, d.current))
	if e.unopposed = d.calm() && !c.short && (appends || stranger || current); !e.unopposed {
		d.surprise()
	}
	by.mayKnow = by.mayKnow || !inChild
	d.saving, d.sent = true, append(d.sent, e)
	return e
}

// taking is called as an edit chooses what it will destroy: it opens the name, takes it away, or begins a file to replace it.
func (c *editChecker) taking(e *edit, living map[string]published) {
	if e.appends || e.base != nil {
		return
	}
	for name, head := range living {
		if !isConflictName(name) {
			c.excuseIn(e.name, marksIn(head.data))
		}
	}
	for _, other := range c.document(e.name).sent {
		c.excuse(marksIn(other.base))
	}
}

func (c *editChecker) excuseIn(document string, gone marks) {
	maps.DeleteFunc(c.owed, func(m mark, name string) bool { return name == document && gone[m] })
}

// unlinking is called as an edit takes the name away, perhaps for the second time.
func (c *editChecker) unlinking(e *edit) { c.excuse(e.by.deleted) }

// backingUp is called as an edit moves the document over a file that holds the given bytes. Only who has used that name knows it.
func (c *editChecker) backingUp(e *edit, name string, there []byte) {
	if e.base == nil || !slices.Contains(e.by.backups, name) {
		c.excuse(marksIn(there))
	}
	if e.base != nil {
		e.backup = name
	}
}

// saved ends an edit whose every call succeeded. data is nil if the program does not know the whole of the result.
func (c *editChecker) saved(e *edit, data []byte, synced bool) {
	d := c.end(e)
	e.by.backups = append(e.by.backups, e.backup)
	if !c.discarded[e.mark] {
		c.owed[e.mark] = e.name
	}
	if synced {
		c.synced[e.mark] = e.name
	}
	if data == nil || e.inChild && e.base == nil {
		return
	}
	if e.by.buffer, e.by.calmAt = data, 0; e.unopposed {
		e.by.calmAt = d.surprises
	}
}

// deleted ends an edit that was a deletion, or that may have got no further than one.
func (c *editChecker) deleted(e *edit) {
	c.end(e).surprise()
	c.mayHaveDeleted(e)
}

func (c *editChecker) mayHaveDeleted(e *edit) {
	c.excuse(marksIn(e.base))
	e.by.deleted = marks{}
	for m, name := range c.owed {
		e.by.deleted[m] = name == e.name
	}
}

func (c *editChecker) end(e *edit) *document {
	if !e.appends { // Programs on one device replace each other's saves, as on any disk.
		maps.DeleteFunc(c.owed, func(m mark, name string) bool { return name == e.name && !c.theirs[m] })
	}
	d := c.document(e.name)
	d.saving = false
	return d
}

// crashed allows for the saves that the servers may not have yet to be undone, from any step on.
func (c *editChecker) crashed(evenSynced bool) {
	for _, d := range c.documents {
		if len(d.sent) > 0 || evenSynced {
			d.surprise()
		}
		for i := 0; evenSynced && len(d.sent) > 0 && i < len(d.openedBy); i++ {
			d.openedBy[i].forget()
		}
		for _, e := range d.sent {
			if delete(c.owed, e.mark); evenSynced {
				delete(c.synced, e.mark)
			}
			c.mayHaveDeleted(e)
		}
	}
}

// forget allows for the device's having lost what a program has read.
func (k *knowledge) forget() { k.forgotten, k.mayKnow, k.mayHaveRead = true, true, true }

func (c *editChecker) caughtUp(living map[string]published) {
	for name, d := range c.documents {
		if d.saving {
			continue
		}
		for _, e := range d.sent {
			if e.unopposed {
				c.unopposed[e.mark] = name
			}
		}
		d.settled, d.current, d.sent, d.openedBy, d.isArriving = d.surprises, living[name].data, nil, nil, false
	}
}

// published judges the round's revisions and the tree that they left.
func (c *editChecker) published(log []published, living map[string]published) {
	alive, inHistory, inCopies, inPlace := marks{}, marks{}, marks{}, marks{}
	for _, head := range living {
		maps.Copy(alive, marksIn(head.data))
	}
	for _, p := range log {
		if p.Device == deviceName && p.wrote {
			c.checkWhole(Poisoned, p.path+" was published", p.data)
		}
		found := marksIn(p.data)
		if maps.Copy(inHistory, found); isConflictName(p.path) {
			maps.Copy(inCopies, found)
		} else if c.documents[p.path] != nil {
			maps.Copy(inPlace, found)
		}
	}
	for m := mark(1); m <= c.last; m++ {
		switch name := c.owed[m]; {
		case name != "" && !alive[m] && c.theirs[m]:
			c.breach(Overwritten, "a colleague's edit %d of %s is only in history", m, name)
		case name != "" && !alive[m]:
			c.breach(Lost, "edit %d of %s is in no living file", m, name)
		case c.synced[m] != "" && !inHistory[m]:
			c.breach(Lost, "edit %d of %s was fsynced and closed, and never arrived", m, c.synced[m])
		case c.unopposed[m] != "" && inCopies[m] && !inPlace[m]:
			c.breach(FalseConflict, "edit %d of %s became a conflict copy", m, c.unopposed[m])
		}
	}
}

func isConflictName(name string) bool { return strings.Contains(name, "conflict") }

func (m marks) sorted() []mark { return slices.Sorted(maps.Keys(m)) }
