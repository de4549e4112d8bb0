// Package undo is the rule of a rewind, for one file.
//
// Each aspect of a file takes its value from the last revision that changed it and is
// not undone. An earlier rewind is nobody's work: what it brought back counts as the
// revision that it came from, and is undone if that one is. Where a change that stays
// was made on top of one that is undone, the two cannot be parted, and the file is left.
package undo

import (
	"cmp"

	"vouch/internal/wire"
)

// Scope says which revisions to undo, among those committed after its time.
type Scope struct {
	AfterNs int64         // What was saved by then stays, even if it arrived later.
	Device  string        // If set, only this one's revisions are undone.
	Through uint64        // If set, only those within it are.
	Repeats *wire.Undoing // As in the request.
}

// Concerns reports whether a revision's author and position are in scope.
func (s Scope) Concerns(r *wire.Revision) bool {
	return (s.Device == "" || r.Device == s.Device) && (s.Through == 0 && s.Repeats == nil || r.Within(s.Through, s.Repeats))
}

func (s Scope) predates(r *wire.Revision) bool { return r.SavedNs != 0 && r.SavedNs <= s.AfterNs }

// Result is what a file should be.
type Result struct {
	Want    *wire.Revision // Nil if it should not exist. Its author and time are its content's.
	Origin  *wire.Origin
	Left    string // Why that is not wholly as it was, if it is not.
	Tainted bool   // It keeps what is to be undone, under a colleague's save or a lock.
}

// source is where one aspect's value comes from.
type source struct {
	from    *wire.Revision // Nil while the file has never existed.
	left    string
	was     *wire.Revision // If it is left, the value that the person asked for.
	builtOn bool           // It is left because a change that stays was made on one that is undone.
}

type state [aspects]source

// Origins are the positions that earlier rewinds went back to. Only the states at those are remembered.
type Origins map[origin]*state

type origin struct{ file, seq uint64 }

// Note must have seen a revision before any Chain is given the one that it goes back to.
func (o Origins) Note(r *wire.Revision) {
	for a := range aspects {
		if seq := a.origin(r.Origin); seq != 0 {
			o[origin{r.File, seq}] = nil
		}
	}
}

// Chain undoes a scope in one file's revisions.
type Chain struct {
	scope   Scope
	origins Origins
	last    *wire.Revision
	now     state
}

// After begins one that follows a revision, or nil for a new file.
func After(before *wire.Revision, scope Scope, origins Origins) *Chain {
	c := &Chain{scope: scope, origins: origins, last: before}
	for a := range aspects {
		if a == content || lives(before) {
			c.now[a].from = before
		}
	}
	return c
}

// Add takes the file's next revision.
func (c *Chain) Add(r *wire.Revision) {
	if _, wanted := c.origins[origin{r.File, c.last.GetSeq()}]; wanted {
		c.origins[origin{r.File, c.last.Seq}] = new(c.now)
	}
	if !c.scope.Concerns(r) || c.scope.predates(r) {
		for a := range aspects {
			if a.changed(c.last, r) || a != content && c.now[a].from == nil {
				c.now[a] = keep(c.now[a], a, c.last, r, c.origins[origin{r.File, a.origin(r.Origin)}], c.scope)
			}
		}
	}
	c.last = r
}

// Last returns the file's newest revision so far.
func (c *Chain) Last() *wire.Revision { return c.last }

// Result says what the file should be.
func (c *Chain) Result() Result { return c.now.result() }

// keep applies to one aspect a revision that stays. then is the state that it brings back, if that is in the chain.
func keep(s source, a aspect, previous, r *wire.Revision, then *state, scope Scope) source {
	switch {
	case then != nil && (a == content || then[a].from != nil):
		return then[a]
	case r.Origin != nil, a == mtime, a != content && s.from == nil:
		return source{from: r}
	case s.left != "":
	case scope.Concerns(r):
		s.left, s.was = r.Device+" "+a.deed(r)+" before that time, though the change arrived later", s.from
	case !a.same(previous, s.from):
		s.left, s.was, s.builtOn = r.Device+" "+a.deed(r)+" on top of a change that is undone", s.from, true
	}
	if s.from = r; s.left == "" || a.same(s.was, r) {
		return source{from: r}
	}
	return s
}

// From returns the Want of a Result that has an origin.
func From(o *wire.Origin, revisionAt func(seq uint64) *wire.Revision) *wire.Revision {
	var s state
	for a := range aspects {
		s[a].from = revisionAt(a.origin(o))
	}
	return s.result().Want
}

func (s state) result() Result {
	r := s[content].from
	if !lives(r) {
		return Result{Origin: &wire.Origin{Content: r.GetSeq()}, Left: s[content].left}
	}
	return Result{
		Want: &wire.Revision{
			File: r.File, Kind: r.Kind, Content: r.Content, ContentId: r.ContentId, Device: r.Device, TimeNs: r.SaveTimeNs(), Place: s[place].from.Place,
			Attributes: &wire.Attributes{
				Mode: s[mode].from.Attributes.GetMode(), MtimeNs: s[mtime].from.Attributes.GetMtimeNs(), Xattrs: s[xattrs].from.Attributes.GetXattrs(),
			},
		},
		Origin:  &wire.Origin{Content: r.Seq, Place: s[place].from.Seq, Mode: s[mode].from.Seq, Mtime: s[mtime].from.Seq, Xattrs: s[xattrs].from.Seq},
		Left:    cmp.Or(s[content].left, s[place].left, s[mode].left, s[xattrs].left),
		Tainted: s[content].left != "" && s[content].builtOn,
	}
}
