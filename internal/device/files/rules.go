package files

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"strings"

	"vouch/internal/clock"
	"vouch/internal/device/entry"
	"vouch/internal/device/ignore"
	"vouch/internal/device/report"
	"vouch/internal/device/sharing"
	"vouch/internal/device/timings"
	"vouch/internal/wire"
)

// rulesFile is what has been read of a directory's ignore file.
type rulesFile struct {
	directory    key
	rules        sharing.Rules
	rulesRead    *wire.Content // What was last read, even if it could not be parsed.
	rulesProblem error
	rivals       rivals
	rulesMu      clock.Mutex // Orders reloads. Taken before the core's lock.
}

// ruleFiles is a folder's own rules, and those of its subdirectories.
type ruleFiles struct {
	rulesFile
	nested map[uint64]*rulesFile
	// wasAway holds from a start, a pause or an outage until the rules have been heard.
	wasAway     bool
	stopCatchUp func() // Not nil while hearRules runs.
}

func isRulesFile(place *wire.Place) bool { return string(place.GetName()) == ignore.FileName }

func (r *rulesFile) isTop() bool        { return r.directory.id == wire.RootDirectory }
func (r *rulesFile) place() *wire.Place { return placeIn(r.directory.id, ignore.FileName) }

func (r *rulesFile) keyIn(t table) []byte {
	if r.isTop() {
		return t.in(r.directory.folder)
	}
	return t.in(r.directory.folder, r.directory.id)
}

func (r *rulesFile) takenBackKey() []byte { return append(r.keyIn(formerTable), 0) }

func (r *rulesFile) parse(text []byte) (*ignore.Rules, error) {
	if r.isTop() {
		return ignore.Parse(text)
	}
	return ignore.ParseNested(text)
}

// rulesIn returns a directory's rules, or nil if it has none.
func (f *folder) rulesIn(directory uint64) *rulesFile {
	if directory == wire.RootDirectory {
		return &f.rulesFile
	}
	return f.nested[directory]
}

func (f *folder) allRules() []*rulesFile {
	return slices.AppendSeq([]*rulesFile{&f.rulesFile}, maps.Values(f.nested))
}

// rulesAbove yields the rules that reach a place, each with the place's path from its directory.
func (c *Core) rulesAbove(f *folder, place *wire.Place) iter.Seq2[*rulesFile, string] {
	return func(yield func(*rulesFile, string) bool) {
		path := c.pathWithin(f, place, whereabouts)
		if !yield(&f.rulesFile, path) || len(f.nested) == 0 {
			return
		}
		for start := len(path) + 1; place != nil && start > 0; {
			start -= len(place.Name) + 1
			if r := f.nested[place.Directory]; r != nil && !yield(r, path[start:]) {
				return
			}
			if directory := c.get(key{f, place.Directory}); directory != nil {
				place = whereabouts(directory)
			}
		}
	}
}

// recallRules runs at the start, and for a new folder.
func (c *Core) recallRules(f *folder) {
	f.directory, f.nested = f.root(), map[uint64]*rulesFile{}
	c.recallRulesFile(&f.rulesFile)
	for _, id := range c.lastParts(nestedTable.in(f)) {
		f.nested[id] = &rulesFile{directory: key{f, id}}
		c.recallRulesFile(f.nested[id])
	}
}

func (c *Core) recallRulesFile(r *rulesFile) {
	text := c.index.Get(r.keyIn(rulesTable))
	c.recallCopies(r)
	r.rules.Current, _ = r.parse(text)
	if hash := wire.Sum(text); len(text) > 0 {
		r.rulesRead = &wire.Content{Size: uint64(len(text)), Hashes: hash[:]}
	}
	r.rules.Former, r.rules.TakenBack = c.recallRuleList(r, r.keyIn(formerTable)), c.recallRuleList(r, r.takenBackKey())
	if r.rules.Former != nil {
		r.rules.Since = c.cfg.Stopwatch()
	}
	if carried := c.index.Get(r.keyIn(nestedTable)); len(carried) > len(present) {
		r.rules.Carried = ignore.Of(strings.Split(string(carried[len(present):]), "\n"))
	}
}

func (c *Core) recallRuleList(r *rulesFile, key []byte) (list []*ignore.Rules) {
	for text := range strings.FieldsFuncSeq(string(c.index.Get(key)), func(r rune) bool { return r == 0 }) {
		rules, _ := r.parse([]byte(text))
		list = append(list, rules)
	}
	return list
}

func (c *Core) saveRuleList(key []byte, list []*ignore.Rules) {
	var texts []byte
	for _, rules := range list {
		texts = append(append(texts, rules.Text()...), 0)
	}
	if texts == nil {
		c.index.Delete(key)
	} else {
		c.index.Put(key, texts)
	}
}

// addRules returns a directory's rules, which may be blank so far, or nil if it is gone.
func (c *Core) addRules(directory key) *rulesFile {
	f := directory.folder
	if f.rulesIn(directory.id) == nil && c.get(directory).exists() {
		r := &rulesFile{directory: directory}
		f.nested[directory.id] = r
		c.recallRulesFile(r)
		c.setRules(r, r.rules)
	}
	return f.rulesIn(directory.id)
}

// forgetRules runs as a directory goes.
func (c *Core) forgetRules(directory key) {
	if r := directory.folder.nested[directory.id]; r != nil {
		delete(directory.folder.nested, directory.id)
		c.index.Delete(r.takenBackKey())
		for _, t := range []table{nestedTable, rulesTable, formerTable} {
			c.index.Delete(r.keyIn(t))
		}
	}
}

func (r *rulesFile) isForgotten() bool { return r.directory.folder.rulesIn(r.directory.id) != r }

// resumeRules finishes what a crash may have cut short.
func (c *Core) resumeRules(f *folder) {
	f.wasAway = true
	for _, id := range c.lastParts(oddNameTable.in(f)) { // Earlier releases listed a subdirectory's rules there, and never read them.
		if place := c.peek(key{f, id}).GetPlace(); isRulesFile(place) {
			c.addRules(key{f, place.Directory})
		}
	}
	for _, r := range f.allRules() {
		if len(r.rules.Former) > 0 {
			c.changeRules(r, r.rules)
		}
		if !c.hasReadRules(r) && !isComing(c.savedRules(r)) {
			c.spawn(func() { c.loadRules(r) })
		}
	}
}

// changeRules has status list what the new rules no longer ignore, and lets them replace the former ones if they stand.
func (c *Core) changeRules(r *rulesFile, rules sharing.Rules) {
	if c.setRules(r, rules); r.isTop() {
		c.review(func() { c.eachBusyEntry(r.directory.folder, c.revisitIgnored) })
	} else {
		c.review(c.reviewerOf(r.directory))
	}
	c.spawn(func() {
		if clock.Sleep(c.ctx, timings.NewRules) {
			c.locked(func() {
				c.setRules(r, r.rules.At(c.cfg.Stopwatch()))
				c.retryUndecided()
			})
		}
	})
}

func (c *Core) setRules(r *rulesFile, rules sharing.Rules) {
	if r.rules = rules; r.isForgotten() {
		return
	}
	c.saveRuleList(r.keyIn(formerTable), rules.Former)
	c.saveRuleList(r.takenBackKey(), rules.TakenBack)
	if !r.isTop() {
		c.index.Put(r.keyIn(nestedTable), slices.Concat(present, []byte(rules.Carried.Text())))
	}
}

func (c *Core) savedRules(r *rulesFile) *file { return c.savedAt(r.directory.folder, r.place()) }

func (c *Core) hasReadRules(r *rulesFile) bool { return c.hasReadSave(r) && c.hasReadRivals(r) }

func (c *Core) hasReadSave(r *rulesFile) bool {
	var saved *wire.Content
	if e := c.savedRules(r); e != nil {
		saved = e.Saved.Content
	}
	return entry.SameContent(saved, r.rulesRead)
}

// rulesUnread reports whether a directory may have rules that this device has yet to read.
// A file that cannot be parsed counts only if there are no earlier rules to go by.
func (c *Core) rulesUnread(r *rulesFile) bool {
	f, none := r.directory.folder, r.rules.Current.Text() == "" && len(r.rules.Former) == 0
	if r.isForgotten() {
		return false
	}
	if !c.hasReadRules(r) || c.namesUnknown(f) || none && (r.rulesProblem != nil || f.Cursor == nil) {
		return true
	}
	k := key{f, c.claims[spotOf(f, r.place())]}
	if e := c.savedRules(r); k.id == 0 && e != nil {
		k = e.key
	}
	_, coming := c.incoming[k]
	return coming && len(c.queued[k]) == 0 && !c.excused(k)
}

// unreadAbove returns rules that a new entry must wait for, or nil. They do not wait for themselves.
func (c *Core) unreadAbove(e *file) *rulesFile {
	for r, path := range c.rulesAbove(e.folder, e.Place) {
		if path != ignore.FileName && c.rulesUnread(r) {
			return r
		}
	}
	return nil
}

// watchRules reloads the rules before the call that changed them returns, so
// that they apply to the very next file.
func (c *Core) watchRules(e *file, old *entry.Entry) {
	f := e.folder
	c.watchCopies(e, old.Place)
	for _, place := range []*wire.Place{old.Place, e.Place} {
		if !isRulesFile(place) {
			continue
		}
		if r := c.addRules(key{f, place.Directory}); r != nil && !isComing(e) && (!c.hasReadSave(r) || r.rulesProblem != nil) {
			run := c.afterwards
			if e.Saved.GetPartial() || r.rulesProblem != nil {
				run = c.spawn // Reading it may need the network, which the caller may be serving.
			}
			run(func() { c.loadRules(r) })
		}
	}
	moved := e.isDir() && old.Place != nil && e.Place != nil && !old.Place.EqualVT(e.Place)
	if moved && !e.Ignored && (f.rules.Current.NamePaths() || len(f.nested) > 0 || c.match(e, old.Place) != c.match(e, e.Place)) {
		c.review(c.reviewerOf(e.key))
	}
}

func (c *Core) reviewerOf(directory key) func() {
	return func() { c.eachBeneath(directory, c.revisitIgnored) }
}

func (c *Core) revisitIgnored(e *file) {
	if e.Ignored {
		c.revisit(e)
	}
}

func (c *Core) loadRules(r *rulesFile) {
	r.rulesMu.Lock()
	defer r.rulesMu.Unlock()
	var current bool
	if c.locked(func() { current = c.hasReadRules(r) && r.rulesProblem == nil }); current {
		return
	}
	f := r.directory.folder
	rivals, rivalState, rivalErr := c.readRivals(r) // First, so that a draft which ends meanwhile is not missed.
	text, read, err := c.readSettings(f, r.place())
	rules, parseErr := r.parse(text)
	c.locked(func() {
		c.announceChange()
		defer c.reviewTurns(r)
		if r.rulesProblem = cmp.Or(err, rivalErr); r.rulesProblem != nil || r.isForgotten() {
			return
		}
		r.rivals.rules, r.rivals.stateRead = rivals, rivalState
		if r.rulesRead, r.rulesProblem = read, parseErr; parseErr != nil {
			return
		}
		if c.index.Put(r.keyIn(rulesTable), text); rules.Text() != r.rules.Current.Text() {
			before := c.newEntries(f, c.isRuledOut)
			c.changeRules(r, r.rules.Then(rules, c.cfg.Stopwatch()))
			c.unqueue(f, func(o *op) bool { return !before[o.Entry] && c.isRuledOut(o) })
			if saved := c.savedRules(r); saved != nil {
				c.reviewLate(r.directory, !saved.Saved.Foreign)
			}
		}
		c.retryUndecided()
	})
}

// retryUndecided judges again the new files that wait for rules.
func (c *Core) retryUndecided() {
	var keys []key
	unread := map[*rulesFile]bool{nil: false}
	for k, r := range c.undecided {
		if _, asked := unread[r]; !asked {
			if unread[r] = c.rulesUnread(r); unread[r] && !c.hasReadRules(r) && !r.rulesMu.IsHeld() && !isComing(c.savedRules(r)) {
				c.spawn(func() { c.loadRules(r) })
			}
		}
		if !unread[r] {
			keys = append(keys, k)
		}
	}
	if len(keys) > 0 {
		c.review(func() { inChunks(c, keys, func(k key) { c.revisit(c.get(k)) }) })
	}
}

// awaitsRules reports whether some save will be sent, or ignored, with no help from a person.
func (c *Core) awaitsRules() bool {
	for k, r := range c.undecided {
		if k.folder.Writer && cmp.Or(r, &k.folder.rulesFile).rulesProblem == nil {
			return true
		}
	}
	return false
}

func (c *Core) reportRules(s *report.Status, f *folder) {
	for _, r := range f.allRules() {
		switch e, name := c.at(f, r.place()), c.pathAt(f, r.place()); {
		case r.rulesProblem != nil && c.rulesUnread(r):
			s.Add(name, "%v. New files stay on this device until it is mended or deleted", r.rulesProblem)
		case r.rulesProblem != nil:
			s.Add(name, "%v. The previous rules still apply", r.rulesProblem)
		case e != nil && e.Kind != wire.Kind_FILE:
			s.Add(name, "it has no effect, because it is not a regular file")
		}
	}
}
