package intent

import (
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/habits"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/rules/settle"
	"vouch/internal/device/rules/sharing"
	"vouch/internal/device/rules/timings"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A block that has left cannot be taken back. So a draft's blocks leave only if nothing that its save would wait for could keep it here.

// IsBoundForServers reports whether what is being written to an inode would be shared, as things stand.
func (j *Judge) IsBoundForServers(n Inode) bool {
	switch e := j.entryOf(n); {
	case e.Entry == nil, n.Draft() != nil && IsPrivate(n.Draft().Parent):
		return false
	case e.Agreed == nil:
		return !j.rules.Keeps(e)
	default:
		return !e.Vacated() || !j.rules.LeavesSync(e, e.Place)
	}
}

// MayLeaveEarly reports whether the blocks of an inode's draft may be sent just now.
func (j *Judge) MayLeaveEarly(n Inode) bool {
	if !j.IsBoundForServers(n) {
		return false
	}
	e := j.entryOf(n)
	if _, mayBeNew := j.unread[e.Key]; mayBeNew || e.Alive() {
		return !mayBeNew
	}
	return !j.mayBeRenamed(e) && !j.rules.AreBeingWritten(e) && j.AwaitedJob(e) == nil && !j.mayAwaitJob(e, n.Draft())
}

// mayBeRenamed reports a new file whose path may not be the one that the rules are to judge.
func (j *Judge) mayBeRenamed(e tree.File) bool {
	for above := tree.Parent(j.core, e); above.GetPlace() != nil; above = tree.Parent(j.core, above) {
		if looksTemporary(string(above.Place.Name)) {
			return true
		}
	}
	return looksTemporary(string(e.Place.Name)) || j.HasUniqueName(e) || j.rules.ExtendsKeptName(e)
}

func looksTemporary(name string) bool {
	return settle.IsTemporary(name) || sharing.Temporary(name) || sharing.Stem(name) != ""
}

// mayAwaitJob is AwaitJob for a draft, whose programs may or may not end with it.
func (j *Judge) mayAwaitJob(e tree.File, w *Draft) bool {
	return habits.BringsTrees.Of(string(w.Writer)) && !w.Author.CopiesOnlyTo(j.core.Path(e)) ||
		slices.ContainsFunc(w.writers, func(p Process) bool { return j.sources.MayFeed(j.Program(p), e.Folder.Key(e.Place.Directory), true) })
}

// AwaitsCopiersEnd lengthens the wait of a file that sounds private, if only time has ended that. Its copier may yet bring its rules.
func (j *Judge) AwaitsCopiersEnd(e tree.File) bool {
	waiting, now := j.AwaitedJob(e), j.cfg.Stopwatch()
	if e.Agreed != nil || waiting.Step != settle.Unpack || waiting.SoundsPrivate || now.Sub(waiting.Made) < timings.Unpacking || !j.rules.SoundsPrivate(e) || sharing.IsPublicName(string(e.Place.Name)) {
		return false
	}
	waiting.SoundsPrivate = true
	return true
}

// KeepIfPrivate ends the wait of a new file whose job was cut off. Keeping them all would leave a person to accept every interrupted copy.
func (j *Judge) KeepIfPrivate(e tree.File) {
	if e.Exists() && e.Agreed == nil && e.Sharing == entry.Sharing_BY_RULES && j.rules.SoundsPrivate(e) {
		j.core.SetIgnored(e.Key, true)
	}
}

// InterruptWait runs as the client stops. It reports a new file that must not be queued, since it may yet be renamed over the ignored one that it was made from.
func (j *Judge) InterruptWait(e tree.File) bool {
	waiting := j.AwaitedJob(e)
	if waiting == nil {
		return false
	} else if waiting.Step != settle.Interrupted {
		j.KeepIfPrivate(e)
	}
	return e.Agreed == nil && (waiting.Step == settle.Rewrite || waiting.Step == settle.Interrupted)
}

// ResumeWait runs as the client starts, for an entry that was waiting. A new file may have been in the midst of such a rewrite.
func (j *Judge) ResumeWait(e tree.File) {
	if j.KeepIfPrivate(e); e.Exists() && e.Agreed == nil && e.Kind == wire.Kind_FILE && e.Unsent != nil && !e.Ignored {
		j.await(e.Ino(), settle.Interrupted, seen.Lineage{})
	}
}
