package intent

import (
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/held"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A cut file replaces no whole one. Bytes are read with the core unlocked, and names may move
// meanwhile, so each question is put again until it can be answered without a read.

// shapes are those that one question has needed so far.
type shapes map[seen.Sum]held.Shape

// shapeOf is for an entry's last save. If it reports false, the core was unlocked.
func (j *Judge) shapeOf(e tree.File, known shapes) (_ held.Shape, isKnown bool) {
	sum, size := entry.SumOf(e.Saved.Content), int64(e.Saved.Content.GetSize())
	if shape, isKnown := known[sum]; isKnown {
		return shape, true
	}
	version, err := j.core.Open(e.Key)
	if err != nil {
		return held.Unseen, true
	}
	j.core.Unlocked(func() {
		defer version.Close()
		known[sum] = held.ShapeOf(version.ReaderAt(j.core.LocalContext()), size)
	})
	return held.Shape{}, false
}

// spoils reports whether content may not follow an entry's last save.
func (j *Judge) spoils(shape held.Shape, e tree.File, known shapes) (spoils, isKnown bool) {
	switch {
	case !shape.MayBeCut() || !j.hasSharedSave(e):
		return false, true
	case e.Saved.Beginning:
		return e.Agreed != nil && shape.Spoils(held.Unseen), true
	}
	old, isKnown := j.shapeOf(e, known)
	// Zeros that may themselves have taken a whole file's place stand for that file.
	fillsIn := shape.FillsIn(old) && e.Doubt() == nil && !j.cfg.Aftermath.MayHaveSpoiled(e.Key)
	return isKnown && shape.Spoils(old) && !fillsIn, isKnown
}

func (j *Judge) hasSharedSave(e tree.File) bool {
	return e.GetSaved() != nil && e.Kind == wire.Kind_FILE && (e.Agreed != nil || !j.rules.StaysHere(e))
}

func (j *Judge) checkEnd(n Inode) {
	w := n.Draft()
	if w.Ended.Outcome != finished.Finished || w.Failure != "" || w.StaysHeld() {
		return
	} else if w.Survey == nil {
		w.Survey = held.NewSurvey(j.core.BytesToCheck(n), n.Bytes().Size())
	}
	survey, source, size, from := w.Survey, j.core.BytesToCheck(n), n.Bytes().Size(), int64(0)
	if j.hasSharedSave(j.entryOf(n)) {
		from = w.untouched
	}
	j.whileEnding(w, func() {
		var secrets []string
		j.core.Unlocked(func() {
			survey.Shape()
			secrets = held.SecretsIn(source, from, size)
		})
		shape := survey.Shape()
		for known, isKnown := (shapes{}), !shape.MayBeCut(); !isKnown && n.Orphan() == nil; {
			if slices.ContainsFunc(j.entriesOf(n), func(e tree.File) (spoils bool) {
				spoils, isKnown = j.spoils(shape, e, known)
				return spoils || !isKnown
			}) && isKnown {
				w.Ended = w.Ended.Worse(held.Endless)
			}
		}
		j.judgeSecrets(n, secrets)
	})
}

// judgeSecrets holds a save that could leave with one, unless its file was accepted with that very one. It may unlock the core.
func (j *Judge) judgeSecrets(n Inode, secrets []string) {
	w, e := n.Draft(), j.entryOf(n)
	if len(secrets) == 0 || e.Entry == nil {
		return
	} else if !j.mayLeave(n) || tree.Parent(j.core, e).Ignored {
		w.Marks.Add(held.Secret.Reason)
		return
	}
	var accepted []string
	if j.hasSharedSave(e) && !e.Saved.Beginning {
		if version, err := j.core.Open(e.Key); err == nil {
			size := int64(e.Saved.Content.GetSize())
			j.core.Unlocked(func() {
				defer version.Close()
				accepted = held.SecretsIn(version.ReaderAt(j.core.LocalContext()), w.untouched, size)
			})
		}
	}
	if slices.ContainsFunc(secrets, func(secret string) bool { return !slices.Contains(accepted, secret) }) {
		w.Ended = w.Ended.Worse(held.Secret)
	}
}

// Replacement is a file that is about to get a place.
type Replacement struct {
	File    tree.File
	Place   *wire.Place
	IsUncut bool // Its last save is known not to lack its format's end.
}

// FindStumps returns the files that would spoil what their new places have had. It may unlock the core, and then plans again.
func (j *Judge) FindStumps(plan func() []Replacement) (stumps []tree.Key) {
	for known := (shapes{}); slices.ContainsFunc(plan(), func(r Replacement) bool {
		spoils, isKnown := j.spoilsPlace(r, known)
		if spoils {
			stumps = append(stumps, r.File.Key)
		}
		return !isKnown
	}); {
		stumps = nil
	}
	return stumps
}

// spoilsPlace leaves a draft to be judged under its new name, unless it has been judged already.
func (j *Judge) spoilsPlace(r Replacement, known shapes) (spoils, isKnown bool) {
	e, replaced := r.File, j.replacedAt(r.File.Folder, r.Place)
	switch w := j.draftOf(e.Key); {
	case e.Kind != wire.Kind_FILE || replaced.Key == e.Key || !j.hasSharedSave(replaced):
		return false, true
	case w != nil && w.Ending && w.Survey.Found().MayBeCut():
		j.core.Unlocked(j.core.InodeOf(e.Key).AwaitEnding)
		return false, false
	case e.Saved == nil || r.IsUncut:
		return false, true
	}
	shape, isKnown := j.shapeOf(e, known)
	if !isKnown {
		return false, false
	}
	return j.spoils(shape, replaced, known)
}
