package intent

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/habits"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/rules/settle"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// What has left cannot be taken back. So a save waits while its job may be about to show that it must stay:
// by writing rules that match it, by renaming it over the ignored file that it was made from, or by bringing its journal.
// And a deletion waits for a copier, which never makes the new file if it is cut short.

// maxProvisional is more files than a copier brings while the first of them waits.
const maxProvisional = 1 << 17

// Feeder says how a new file may have come by ignored text. Zero is in no way. It is stored.
type Feeder byte

const (
	// FedEarlier is a file that another program has saved since.
	FedEarlier Feeder = iota + 1
	// FedByShell is one whose writers opened no ignored file, though their shell has read settings.
	FedByShell
	// FedByReader is one that was ignored, or whose writer may have read one.
	FedByReader
)

type jobs struct {
	provisional *simplelru.LRU[uint64, *settle.Change] // By inode.
	feeders     *simplelru.LRU[uint64, Feeder]         // Likewise. It outlasts the wait.
	lastOutputs *simplelru.LRU[Process, int64]         // When each last opened a file that is no log, by Tick.
	copiers     finished.Copiers[tree.Key]
}

func newJobs() jobs {
	return jobs{newLRU[uint64, *settle.Change](maxProvisional), newLRU[uint64, Feeder](maxProvisional), newLRU[Process, int64](maxBirths), finished.NewCopiers[tree.Key]()}
}

func (j *Judge) await(inode uint64, step settle.Step, job seen.Lineage) {
	j.provisional.Add(inode, &settle.Change{Evidence: settle.Evidence{Step: step}, Made: j.cfg.Stopwatch(), Lineage: job})
}

// AwaitJob runs as a draft that is not empty becomes a save, and reports whether that now waits so.
func (j *Judge) AwaitJob(e tree.File, w *Draft, isDatabase bool) bool {
	if e.Entry == nil || w.LastUse == nil {
		return false
	}
	if j.feeders.Contains(e.Ino()) {
		j.feeders.Add(e.Ino(), FedEarlier)
	}
	writer := cmp.Or(w.lastWriter, w.Opener) // What only adds to a file has no author.
	hasEnded := func(p Process) bool { return w.LastUse.HasEnded(finished.ID(p)) }
	rewrites := func(p Process) bool {
		return j.sources.MayFeed(j.Program(p), e.Folder.Key(e.Place.Directory), hasEnded(p))
	}
	switch isCopier := habits.BringsTrees.Of(string(w.Writer)); {
	case w.Author != nil && isDatabase && !w.InPlace && (isCopier || hasEnded(writer)):
		j.await(e.Ino(), settle.Unpack, w.Author.Lineage())
	case e.Agreed == nil && w.Author != nil && slices.ContainsFunc(w.writers, rewrites):
		j.feeders.Add(e.Ino(), j.feederOf(w))
		j.await(e.Ino(), settle.Rewrite, w.Author.Lineage())
	case e.Agreed == nil && isCopier && !hasEnded(writer):
		j.await(e.Ino(), settle.Unpack, seen.Alone(writer))
	default:
		return false
	}
	return true
}

func (j *Judge) feederOf(w *Draft) Feeder {
	if slices.ContainsFunc(w.writers, func(p Process) bool { return !j.sources.OnlyInherits(j.Program(p)) }) {
		return FedByReader
	}
	return FedByShell
}

// StepOfEmpty says what an empty save may be a step of.
func (j *Judge) StepOfEmpty(e tree.File, w *Draft) settle.Step {
	if e.Agreed == nil && w.LastUse != nil && w.LastUse.WasLeftEmpty() && !j.HasUniqueName(e) && !j.sources.MayFeed(w.LastUse.program, e.Folder.Key(e.Place.Directory), false) {
		return settle.Claim
	}
	return settle.Clear
}

// AwaitRules runs as a move frees an ignored file. If it keeps its name, the rules that kept it may be moved next.
func (j *Judge) AwaitRules(p Process, e tree.File, to *wire.Place) {
	if !j.rules.IsUndecided(e.Key) {
		j.feeders.Add(e.Ino(), FedByReader)
	}
	if bytes.Equal(to.Name, e.Place.Name) && j.rules.MayFollow(e) {
		j.await(e.Ino(), settle.Rewrite, j.Program(p).Lineage())
	}
}

// Feeder returns a new file's.
func (j *Judge) Feeder(e tree.File) Feeder {
	feeder, _ := j.feeders.Peek(e.Ino())
	return feeder
}

// CopiesShared reports a new file whose author knows the same bytes from one that syncs. Whatever else that has read, they are no secret.
func (j *Judge) CopiesShared(e tree.File) bool {
	return slices.ContainsFunc(j.birthOf(e).author.FilesHolding(entry.VersionOf(e.Saved).Content), func(id uint64) bool {
		original := j.core.Get(e.Folder.Key(id))
		return original.GetAgreed() != nil && !IsPrivate(original.Unsent.GetParent()) && entry.SameContent(original.Saved.GetContent(), e.Saved.Content)
	})
}

// AwaitedJob returns what a file's save waits for, or nil.
func (j *Judge) AwaitedJob(e tree.File) *settle.Change {
	waiting, _ := j.provisional.Peek(e.Ino())
	return waiting
}

// EndWait ends that.
func (j *Judge) EndWait(e tree.File) { j.provisional.Remove(e.Ino()) }

// ClearsItsWay runs before a program removes a name, and reports a copier that is about to fill it again.
// One that has read the file may be moving it away, and tar archives an empty file unread.
func (j *Judge) ClearsItsWay(p Process, e tree.File) bool {
	if e.Agreed == nil || e.Kind != wire.Kind_FILE || e.Vacated() || e.Saved.GetContent().GetSize() == 0 {
		return false
	}
	watch := j.cfg.Processes.Watch(p)
	command := finished.CommandOf(watch)
	if isCopier := habits.ClearsItsWay.Of(command.Name) && !j.Program(p).KnowsFirstHand(j.TargetOf(e)); !isCopier && !j.checksOut(command, e) && !j.mayUnstashOver(j.Program(p), command, e) {
		watch.Close()
		return false
	}
	j.copiers.Deleted(finished.ID(p), watch, e.Key)
	return true
}

// checksOut leaves out the repository's own files, which git deletes as it gives up.
func (j *Judge) checksOut(command finished.Command, e tree.File) bool {
	return habits.ChecksOut(command.Verb) && !strings.Contains(j.core.PathWithin(e.Folder, e.Place), ".git/")
}

// Copiers are those that have.
func (j *Judge) Copiers() *finished.Copiers[tree.Key] { return &j.copiers }

// DeletesWhenDone reports a program whose deletion shows that it has finished its last file. Any other may be cleaning up after a failure. It needs no lock.
func (j *Judge) DeletesWhenDone(p Process) bool {
	return habits.DeletesWhenDone.Of(j.statusOf(p).Command.Name)
}
