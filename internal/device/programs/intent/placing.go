package intent

import (
	"bytes"
	"cmp"
	"slices"

	"vouch/internal/device/rules/seen"
	"vouch/internal/device/rules/settle"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Placing is the verdict on a call that gives a file's content another name.
type Placing struct {
	Program     *seen.Program // Whose save that is. Nil if it is none.
	StaleParent []byte
	Unread      bool // Nothing shows that it is made from the colleague's content that it replaces.

	settled bool // What the program knows at the new name follows from this, and not from what it knew at the old.
}

// judgePlacing judges putting source at a place, in the stead of what heir holds, if anything.
func (j *Judge) judgePlacing(p Process, source, heir tree.File, place *wire.Place) Placing {
	mover := j.Program(p)
	born, isSave := j.temporary(mover, source)
	replaces := heir.GetSaved() != nil
	if source.Kind != wire.Kind_FILE {
		j.noteLink(source, place, j.seen.OwnLinkCame)
		return Placing{}
	} else if !isSave {
		born = birth{}
	}
	author, t := cmp.Or(born.author, mover), j.rivalOf(source, place)
	j.descend(p, source.Folder, place)
	if j.takeIn(mover, source); replaces {
		j.replaceBackup(mover, source, heir, place)
	}
	for _, program := range []*seen.Program{author, mover} {
		if replaces {
			j.meetToChange(program, heir)
			t = j.TargetOf(heir)
		}
		program.Create(t)
	}
	redoes := replaces && j.redoes(author, heir, born.tick) && j.redoes(mover, heir, born.tick)
	placed := j.TargetOf(source)
	isKnown := born.author != nil || source.Saved == nil || source.Draft != nil || mover.Known(placed).Content == placed.Content
	if !isKnown && settle.OfMove(source.Place, place) != settle.Backup && mover.PutBack(t) {
		j.markAsTheirs(source)
		if replaces {
			return Placing{StaleParent: NoRevision, settled: true}
		}
		return Placing{settled: true}
	} else if !replaces && (!isSave || !isKnown) {
		return Placing{}
	}
	judged := Placing{Program: seen.Responsible(author, mover, t), settled: isKnown}
	judged.Unread = replaces && !redoes && placed.Theirs != t.Theirs && !mover.HasRead(t) && !j.birthOf(source).author.HasRead(t)
	// A file that is older than the program's last save here is no later version of that, so it may not replace it.
	continues := isSave && (!j.isOrdinary(source) || judged.Program.KnewBefore(t, born.tick))
	switch {
	case !replaces && !continues:
	case !replaces:
		judged.StaleParent = j.continuation(source.Folder, judged.Program, t, seen.Replace, nil)
	case source.ConflictOf == heir.ID && !j.followsRemote(heir): // What the name shows may be on its way into that very copy.
		judged.StaleParent = NoRevision
	case !seen.StaleMove(author, mover, t, born.tick):
	case continues:
		judged.StaleParent = j.continuation(source.Folder, judged.Program, t, seen.Replace, NoRevision)
	default: // It may be the conflict copy, under another name.
		judged.StaleParent = NoRevision
	}
	judged.Unread = judged.Unread && judged.StaleParent == nil // A stale save replaces only what its program knew.
	return judged
}

// followsRemote reports whether the newest revision that is known of an entry is among those that its last save goes on from.
func (j *Judge) followsRemote(e tree.File) bool {
	follows := func(o tree.Op) bool { return bytes.Equal(o.Op.Parent, e.Remote.GetId()) }
	return bytes.Equal(e.Agreed.GetParent(), e.Remote.GetId()) || slices.ContainsFunc(j.core.OpsOf(e.Key), follows)
}

// Link judges a new hard link, which has its place. link then gives it the source's inode.
func (j *Judge) Link(p Process, source, e tree.File, link func(Placing)) {
	program := j.Program(p)
	if e.Ignored {
		j.linkedBy.Add(e.Key, program)
	}
	j.meet(program, source)
	judged := j.judgePlacing(p, source, e, e.Place)
	if link(judged); source.Kind == wire.Kind_FILE && !judged.settled {
		program.Move(j.TargetOf(source), j.TargetOf(e), false)
	}
}
