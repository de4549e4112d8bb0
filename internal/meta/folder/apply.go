package folder

import (
	"bytes"
	"fmt"

	"vouch/internal/brake"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// splitBytes is where a commit's revisions are cut in two after all. A few
// small ops can yield huge revisions, and each part has to fit in a frame.
const splitBytes = 8 << 20

// Result is what one command did. Nobody may modify it.
type Result struct {
	Replies []*wire.ShardCommitReply // One for each commit.
	Commits []*wire.FolderCommit     // What was added to the logs.
	State   *wire.ShardState
	Index   uint64 // The command's position in the log, if a Runner applied it.
	More    bool   // The command stopped at its budget, and should be given again.
	// Deferral is set if a command's uploads were not admitted.
	Deferral  *wire.Deferral
	Brake     *wire.BrakeReply
	Lock      *wire.LockReply
	Refusal   error            // Of a request for a lock. Nothing changed.
	retained  wire.VaultBlocks // Those that its commits have added, if there is a vault.
	newsBytes int              // Of all the revisions.
}

// Apply runs one command. It fails only if the state cannot be read.
func Apply(tx kv.Tx, command *wire.ShardCommand) (_ *Result, err error) {
	defer kv.Catch(&err)
	if !readable(command.Format) {
		return nil, fmt.Errorf("a shard command has format %d, and this build reads formats 1 to %d", command.Format, formats.Shard)
	}
	s := shard{tx: tx, format: command.Format, Result: &Result{State: shardState(tx)}}
	s.State.RunningNs = max(s.State.RunningNs, command.RunningNs)
	s.enterEra(command)
	s.catalog().Tick(command.TimeNs)
	for _, commit := range command.Commits {
		s.Replies = append(s.Replies, s.commit(commit, command.TimeNs))
	}
	s.catalog().Queue(&s.retained, command.TimeNs)
	changes := command.Vault == nil // What a restore point should have.
	switch {
	case command.Vault != nil:
		s.changeVault(command.Vault, command.TimeNs)
	case command.Lock != nil:
		s.changeLocks(command.Lock, command.TimeNs)
	case command.RaiseFloor:
		s.State.Epoch++
	case command.EndPeriod:
		s.State.Period++
	case command.DatePeriod != 0:
		s.datePeriod(command.DatePeriod, command.TimeNs)
	case command.Expire:
		s.expire(command.TimeNs)
	case command.ForgetReleased != 0:
		s.forgetReleased(command.ForgetReleased)
	case command.Usage != nil:
		s.changeUsage(command.Usage, command.TimeNs)
	case command.Purge != nil:
		s.purge(command.Purge, command.TimeNs)
	case command.Downloads != nil:
		s.keepDownloads(command.Downloads, command.TimeNs)
	case command.ListDoubts != 0:
		s.listEarlierDoubts(command.ListDoubts)
	case command.Label != nil:
		s.changeLabels(command.Label, command.TimeNs)
	case command.ListDepartures != 0:
		s.listEarlierDepartures(command.ListDepartures)
	case command.Undoing != nil:
		s.keepUndoing(command.Undoing)
	case command.Brake != nil:
		s.voidTicket(command.Brake)
		s.decideBrake(command.Brake, command.TimeNs)
	default:
		changes = len(command.Commits) > 0
		if s.State.Format >= command.Format && command.RunningNs == 0 && (!changes || !s.State.Vault.Attached()) { // Commits leave the rest of it as it is.
			return s.Result, nil
		}
	}
	if changes {
		s.catalog().Changed()
	}
	if s.State.Format = max(s.State.Format, command.Format); s.State.Vault != nil {
		s.State.Vault.Reign = command.Reign
	}
	kv.Save(tx, kv.Table(shardTag), s.State)
	return s.Result, nil
}

type shard struct {
	*Result
	tx     kv.Tx
	format uint32
}

func (s shard) commit(commit *wire.ShardCommit, timeNs int64) *wire.ShardCommitReply {
	v := view{s.tx, commit.Folder}
	reply := &wire.ShardCommitReply{Epoch: s.State.Epoch}
	offered := s.formsIn(commit)
	if reply.Reconfirm = !v.confirmed(commit, s.State.Epoch, offered); reply.Reconfirm {
		return reply
	}
	w := &writer{view: v, result: s.Result, tx: s.tx, format: s.format, folder: s.keepUsage(v.state()), period: s.State.Period, device: commit.Device, user: s.author(commit.User), timeNs: timeNs, sentNs: commit.SentNs, offered: offered}
	if reply.Misformed = v.misformed(w.folder.Usage, commit, offered); len(reply.Misformed) > 0 {
		reply.Reconfirm = true
		return reply
	} else if len(commit.Ops) == 0 && len(offered) > 0 {
		w.reform(commit)
		return reply
	}
	w.keepTimeRising()
	if reply.Diverged = s.format >= formats.CommitCursors && v.lacks(w.folder, commit.Cursor); reply.Diverged {
		return reply
	}
	reply.Unlimited = w.folder.Usage.GetQuota() == 0
	if reply.Deferral = v.overQuota(w.folder.Usage, commit.Ops, offered); reply.Deferral != nil {
		return reply
	}
	if reply.Ticket = w.ticketFor(commit); reply.Ticket != 0 {
		return reply
	}
	if w.applyBrake(commit, reply); reply.Deferral != nil {
		return reply
	}
	w.reform(commit)
	for i, op := range commit.Ops {
		w.opsLeft, w.look = len(commit.Ops)-1-i, lookOf(commit, i)
		reply.Outcomes = append(reply.Outcomes, w.run(op))
	}
	s.Commits = append(s.Commits, w.finish()...)
	return reply
}

// confirmed reports whether no collection, however slow, can remove a block
// that the commit's new ops name. Each must be stamped at the floor or above,
// or be named by a retained revision.
func (v view) confirmed(commit *wire.ShardCommit, floor uint64, offered forms) bool {
	stamped := commit.Epoch >= floor
	if stamped && len(commit.Unstamped) == 0 {
		return true
	} else if !stamped && len(offered) > 0 {
		return false
	}
	unstamped := hashSet(commit.Unstamped)
	for _, op := range commit.Ops {
		hashes := op.GetContent().GetHashes()
		if len(hashes) == 0 || v.memo(op.Id) != nil {
			continue
		}
		// The file's own blocks need no lookup, so a small edit costs little.
		for _, hash := range subtract(hashes, v.head(op.File).GetContent().GetHashes()) {
			if (unstamped[hash] || !stamped) && offered[hash].IsWhole() && !v.retains(hash) {
				return false
			}
		}
	}
	return true
}

// writer applies one commit to one folder.
type writer struct {
	view
	result *Result
	tx     kv.Tx
	format uint32 // The command's, whose rules apply.
	folder *wire.FolderState
	period uint64
	device string
	user   string
	timeNs int64
	sentNs int64 // By the device's clock.

	offered forms

	op        *wire.Op   // The one that is being decided.
	savedNs   int64      // Its save time.
	look      brake.Look // Of its content.
	opsLeft   int
	last      *wire.LogEntry
	parts     []*wire.FolderCommit
	partBytes int

	relocked   []*wire.Place         // The names whose locks have changed.
	aboveLocks map[uint64]*wire.Lock // Nil until it is needed.
}

// run answers an op from memory, or decides it and remembers the answer.
func (w *writer) run(op *wire.Op) *wire.Outcome {
	if len(op.GetId()) != wire.IDSize {
		return &wire.Outcome{Op: op.GetId(), Result: wire.Outcome_REFUSED, Reason: op.Check().Error()}
	}
	memo := w.memo(op.Id)
	if memo == nil {
		w.op, w.savedNs = op, w.saveTime(op)
		memo = w.decide(op)
		memo.WeighedDoubt = w.format >= formats.Doubts && op.Doubt != nil
		if !bytes.Equal(memo.Revision, op.Id) {
			// No revision will take this memo with it when it expires.
			w.tx.Set(w.queueKey().Raw(op.Id), present)
		}
		w.remember(op.Id, memo)
	} else if w.format >= formats.BoundedPurges && op.Content != nil && w.wasPurged(subject{file: memo.File}) {
		w.eraseAgain()
	}
	return &wire.Outcome{Op: op.Id, Result: memo.Result, File: memo.File, Revision: memo.Revision, Seq: memo.Seq, Reason: memo.Reason, WeighedDoubt: memo.WeighedDoubt}
}

func (w *writer) remember(id []byte, memo *wire.Memo) {
	stored := &wire.Memo{Result: memo.Result, File: memo.File, Seq: memo.Seq, Reason: memo.Reason, Had: memo.Had, WeighedDoubt: memo.WeighedDoubt}
	if !bytes.Equal(memo.Revision, id) {
		stored.Revision = memo.Revision
	}
	if !bytes.Equal(memo.Basis, id) {
		stored.Basis = memo.Basis
	}
	kv.Save(w.tx, w.memoKey(id), stored)
}

func (w *writer) queueKey() kv.Key { return kv.Table(queueTag).Number(w.period).Number(w.id) }

// add appends next to the log, on top of previous if there is one, and brings
// every index into step. It returns the memo of an op that became this revision.
func (w *writer) add(previous, next *wire.Revision) *wire.Memo {
	next.Seq, next.Parent, next.Fork = w.folder.Head.Seq+1, previous.GetId(), w.crossFork()
	if w.format >= formats.OpDetails && bytes.Equal(next.Id, w.op.Id) {
		next.Origin, next.Resumed, next.Lost = w.op.Origin, w.op.Resumed, w.lost()
		next.Moved = w.format >= formats.MovedMarks && w.op.Moved && (next.Deleted || w.op.Verb == wire.Op_CREATE && !isDirectory(next))
	}
	next.User = w.user
	next.Device, next.TimeNs, next.Doubt, next.First = w.device, w.timeNs, w.doubtOn(previous, next), w.firstOf(previous, next)
	if saved := max(w.savedNs, previous.SaveTimeNs()); saved < w.timeNs {
		next.SavedNs = saved
	}
	entry := &wire.LogEntry{Revision: next, Replaces: previous.GetSeq(), Period: w.period, PeakNs: w.peak()}
	if w.format >= formats.Jobs && next.Deleted {
		entry.Job = w.op.GetJob()
	}
	if w.folder.Head = next.Cursor(); w.format < formats.TimedCursors {
		w.folder.Head.TimeNs = 0
	}
	w.log(w.describe(entry, previous))

	node := &wire.TreeNode{Seq: next.Seq, Directory: next.Place.Directory, IsDirectory: isDirectory(next), Deleted: next.Deleted}
	if previous != nil {
		w.tx.Set(w.chainKey(next.File).Number(previous.Seq), present)
		_, old := w.node(next.File)
		node.Height, node.MergedBy, node.Moves = old.Height, old.MergedBy, w.movesAfter(old.Moves, previous, next)
		if bytes.Equal(next.ContentId, previous.ContentId) {
			node.EqualSince, node.EqualTo = old.EqualSince, old.EqualTo
		}
		w.noteColleague(node, old, previous, next)
	}
	kv.Save(w.tx, w.nodeKey(next.File), node)

	if previous == nil || previous.Deleted != next.Deleted || !previous.Place.EqualVT(next.Place) {
		if previous != nil {
			w.tx.Delete(w.placeKey(previous))
		}
		w.tx.Set(w.placeKey(next), number(next.File))
		if !next.Deleted {
			w.raise(next.Place.Directory, node.Height+1)
		}
		w.carryLocks(previous, next)
	}
	if winner := previous.GetConflictOf(); winner != next.ConflictOf {
		if winner != 0 {
			w.tx.Delete(w.copiesKey(winner).Number(next.File))
		}
		if next.ConflictOf != 0 {
			w.tx.Set(w.copiesKey(next.ConflictOf).Number(next.File), present)
		}
	}
	if next.User != "" {
		w.tx.Set(w.authorKey(next), present)
	}
	w.noteDeparture(previous, next)
	w.listDoubt(previous, next)
	w.retain(previous, next)
	return &wire.Memo{File: next.File, Seq: next.Seq, Revision: next.Id, Basis: next.ContentId}
}

// addDerived is add for a revision that no op's id names.
func (w *writer) addDerived(op *wire.Op, previous, next *wire.Revision) *wire.Memo {
	next.Id = derivedID(op, next.File)
	memo := w.add(previous, next)
	w.remember(next.Id, memo)
	return memo
}

func (v view) placeKey(r *wire.Revision) kv.Key {
	if r.Deleted {
		return v.gravesKey(r.Place).Number(r.File)
	}
	return v.nameKey(r.Place)
}

// log stores an entry, guessing that each op adds one so as to store it once.
func (w *writer) log(entry *wire.LogEntry) {
	size := entry.Revision.SizeVT()
	joins := w.last != nil && w.partBytes+size <= splitBytes
	w.correctLast(joins)
	if !joins {
		w.parts, w.partBytes = append(w.parts, &wire.FolderCommit{Folder: w.id}), 0
	}
	entry.Continues, entry.VersionControl = w.opsLeft > 0, w.format >= formats.Forks && w.isKeptElsewhere(w.op)
	kv.Save(w.tx, w.logKey(entry.Revision.Seq), entry)
	part := w.parts[len(w.parts)-1]
	part.Revisions, part.VersionControl = append(part.Revisions, w.result.announce(entry.Revision, size)), part.VersionControl || w.isKeptElsewhere(w.op)
	w.last, w.partBytes = entry, w.partBytes+size
}

func (w *writer) correctLast(continues bool) {
	if w.last != nil && w.last.Continues != continues {
		w.last.Continues = continues
		kv.Save(w.tx, w.logKey(w.last.Revision.Seq), w.last)
	}
}

func (w *writer) finish() []*wire.FolderCommit {
	if w.last == nil {
		return nil
	}
	w.correctLast(false)
	w.parts[len(w.parts)-1].Locks = w.lockNews()
	if w.folder.Period != w.period {
		w.folder.Period = w.period
		w.tx.Set(w.queueKey(), present)
	}
	kv.Save(w.tx, w.table(folderTag), w.folder)
	return w.parts
}

var derive = wire.Derive

func derivedID(op *wire.Op, file uint64) []byte { return derive(op.Id, file)[:wire.IDSize] }

func isDirectory(r *wire.Revision) bool { return r.Kind == wire.Kind_DIRECTORY }
