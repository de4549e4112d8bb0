package intent

import (
	"encoding/binary"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"vouch/internal/device/programs/seenfile"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/sync/moving"
	"vouch/internal/device/tree"
)

const (
	maxBirths = 1024
	// missDelay is longer than passes between a program's search for a name and its making of that.
	missDelay = 100 * time.Millisecond
)

// knowledge is what the running programs know of the files. Package seen has the rule that it serves.
type knowledge struct {
	seen       *seen.Table
	seenFile   *seenfile.File
	reads      moving.Ring
	tick       func() int64                  // Nanoseconds that only grow, near to the wall clock's.
	births     *simplelru.LRU[uint64, birth] // By inode, since the kernel may forget a node at any time.
	rereadings map[*Handle]*seen.Rereading
}

// Load brings back what the programs that outlived the last run know, and what is remembered of held files.
// forgotWork says that the state lacks changes which were made on it.
func (j *Judge) Load(indexIsInDoubt, forgotWork bool) {
	j.knowledge = knowledge{tick: j.newTicker(), births: newLRU[uint64, birth](maxBirths), rereadings: map[*Handle]*seen.Rereading{}}
	j.seen = seen.NewTable(j.cfg.Processes.Describe, j.tick, j.log)
	file, entries, whole := seenfile.Open(j.cfg.Homes)
	j.seenFile, j.reads = file, moving.OpenRing(j.cfg.Homes.Memory, j.cfg.Homes.State, j.tick())
	j.seen.WantLogMisses = func() { time.AfterFunc(missDelay, func() { j.core.Locked(j.seen.LogMisses) }) }
	j.seen.Load(entries)
	hasRun := j.cfg.Tables.HasRun.Key()
	if isFirstRun := !indexIsInDoubt && j.cfg.Index.Get(hasRun) == nil; !whole && !j.importViews(indexIsInDoubt) && !isFirstRun {
		j.seen.LoseRecords(j.cfg.Processes.Running(), j.cfg.Self)
	}
	if (forgotWork || file.WentBack) && !indexIsInDoubt { // A rebuild catches up before it shows anything.
		j.seen.GoBack()
	}
	j.cfg.Index.Put(hasRun, tree.Present)
	j.seenFile.Rewrite(j.liveEntries())
	seenfile.RemoveViews(j.cfg.Homes)
	j.ledger.Load(indexIsInDoubt)
	j.consumed.Load()
	j.loadSwaps()
	j.recallSources()
}

// NoteEarlierRun hears that programs could reach these files before, since the machine started.
// If nothing is left of that run, what they know has been lost.
func (j *Judge) NoteEarlierRun() {
	if j.seenFile.IsFirst {
		j.seen.LoseRecords(j.cfg.Processes.Running(), j.cfg.Self)
		j.seenFile.Rewrite(j.liveEntries())
	}
}

// importViews takes over what the formats before 4 knew of running programs, and reports whether that is all.
func (j *Judge) importViews(indexIsInDoubt bool) bool {
	var unsure []Process
	rows := j.cfg.Tables.Views.Key()
	for row := range j.cfg.Index.From(rows, rows) {
		unsure = append(unsure, Process(binary.BigEndian.Uint64(row[1:])))
	}
	tree.DeleteAll(j.cfg.Index, rows)
	views, whole := seenfile.ReadViews(j.cfg.Homes)
	for _, view := range views {
		program := j.Program(view.Process)
		if program.Started() != view.Started {
			continue
		}
		var e tree.File
		if f := tree.FolderWithID(j.core, view.Folder); f != nil && !indexIsInDoubt {
			e = j.core.Get(f.Key(view.File))
		}
		switch {
		case !e.Exists():
			unsure = append(unsure, view.Process)
		case view.IsStale:
			program.Unread(j.TargetOf(e), seen.Record{Revision: view.Revision, RevisionOf: e.ID, Source: seen.ByReading})
		default:
			program.Read(j.TargetOf(e))
		}
	}
	j.seen.LoseRecords(unsure, j.cfg.Self)
	return whole
}

func (j *Judge) newTicker() func() int64 {
	last := max(j.cfg.Clock().UnixNano(), j.latestStamp())
	start, startedAt := last, j.cfg.Stopwatch()
	return func() int64 {
		last = max(last+1, start+j.cfg.Stopwatch().Sub(startedAt).Nanoseconds())
		return last
	}
}

// Reads returns what moves between folders keep with the rest.
func (j *Judge) Reads() *moving.Ring { return &j.reads }

// Tick returns the time for Stored.ArrivedNs.
func (j *Judge) Tick() int64 { return j.tick() }

// Changed keeps the latest such time, so that the next run's are later whatever becomes of the clock.
func (j *Judge) Changed(change tree.Change) {
	if stamp := change.After.Saved.GetArrivedNs(); stamp != 0 && stamp > j.latestStamp() {
		j.cfg.Index.Put(j.cfg.Tables.Arrived.Key(), tree.EncodeCount(uint64(stamp)))
	}
}

func (j *Judge) latestStamp() int64 {
	return int64(tree.DecodeCount(j.cfg.Index.Get(j.cfg.Tables.Arrived.Key())))
}

func (j *Judge) log(e seen.Entry) {
	if j.seenFile.Append(e); j.seenFile.NeedsRewrite() {
		j.seenFile.Rewrite(j.liveEntries())
	}
}

func (j *Judge) liveEntries() []seen.Entry {
	j.Prune()
	return j.seen.Entries()
}

// Prune forgets the programs that have ended.
func (j *Judge) Prune() { j.seen.Prune() }

// Close stores what the others know.
func (j *Judge) Close() {
	j.cfg.Aftermath.End(j.cfg.Stopwatch())
	j.ledger.Close()
	j.reads.Close(j.tick())
	j.seen.LogMisses()
	j.seenFile.Close(j.liveEntries())
}
