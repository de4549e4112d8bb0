package files

import (
	"encoding/binary"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"vouch/internal/device/entry"
	"vouch/internal/device/seen"
	"vouch/internal/device/seenfile"
	"vouch/internal/device/sharing"
)

const maxBirths = 1024

// knowledge is what the running programs know of the files. Package seen has the rule that it serves.
type knowledge struct {
	seen       *seen.Table
	seenFile   *seenfile.File
	tick       func() int64                   // Nanoseconds that only grow, near to the wall clock's.
	births     *simplelru.LRU[uint64, birth]  // By inode, since the kernel may forget a node at any time.
	refreshed  *simplelru.LRU[key, refreshed] // By index.
	rereadings map[*handle]*seen.Rereading
	sources    *sharing.Sources[*seen.Program, key]
	office
	recent
}

// loadKnowledge brings back what the programs that outlived the last run know.
func (c *Core) loadKnowledge() {
	births, _ := simplelru.NewLRU[uint64, birth](maxBirths, nil) // It only fails for a bad size.
	c.knowledge = knowledge{tick: c.newTicker(), births: births, refreshed: c.newRefreshed(), rereadings: map[*handle]*seen.Rereading{}, office: newOffice()}
	c.sources, c.recent = sharing.NewSources[*seen.Program, key](), newRecent()
	c.seen = seen.NewTable(c.cfg.Processes.Describe, c.tick, c.logSeen)
	homes := seenfile.Homes{State: c.cfg.Disk, Memory: c.cfg.Outside, Boot: c.cfg.Boot}
	file, entries, whole := seenfile.Open(homes)
	c.seenFile = file
	c.seen.Load(entries)
	if isFirstRun := !c.inDoubt() && c.index.Get(hasRunTable.key()) == nil; !whole && !c.importViews(homes) && !isFirstRun {
		c.seen.LoseRecords(c.cfg.Processes.Running(), c.cfg.Self)
	}
	c.index.Put(hasRunTable.key(), present)
	c.seenFile.Rewrite(c.liveEntries())
	seenfile.RemoveViews(homes)
}

// NoteEarlierRun hears that programs could reach these files before, since the machine started.
// If nothing is left of that run, what they know has been lost.
func (c *Core) NoteEarlierRun() {
	c.locked(func() {
		if c.seenFile.IsFirst {
			c.seen.LoseRecords(c.cfg.Processes.Running(), c.cfg.Self)
			c.seenFile.Rewrite(c.liveEntries())
		}
	})
}

// importViews takes over what the formats before 4 knew of running programs, and reports whether that is all.
func (c *Core) importViews(homes seenfile.Homes) bool {
	var unsure []Process
	for row := range c.index.From(viewTable.key(), viewTable.key()) {
		unsure = append(unsure, Process(binary.BigEndian.Uint64(row[1:])))
	}
	c.deleteAll(viewTable.key())
	views, whole := seenfile.ReadViews(homes)
	for _, view := range views {
		program := c.seen.Program(view.Process)
		if program.Started() != view.Started {
			continue
		}
		var e *file
		if f := c.folderWithID(view.Folder); f != nil && !c.inDoubt() {
			e = c.get(key{f, view.File})
		}
		switch {
		case !e.exists():
			unsure = append(unsure, view.Process)
		case view.IsStale:
			program.Unread(c.targetOf(e), seen.Record{Revision: view.Revision, RevisionOf: e.id, Source: seen.ByReading})
		default:
			program.Read(c.targetOf(e))
		}
	}
	c.seen.LoseRecords(unsure, c.cfg.Self)
	return whole
}

func (c *Core) newTicker() func() int64 {
	last := max(c.now(), c.latestStamp())
	start, startedAt := last, c.cfg.Stopwatch()
	return func() int64 {
		last = max(last+1, start+c.cfg.Stopwatch().Sub(startedAt).Nanoseconds())
		return last
	}
}

func (c *Core) stampArrival(stored *entry.Stored) { stored.ArrivedNs = c.tick() }

// keepLatestStamp hears of each one that is recorded, so that the next run's are later whatever becomes of the clock.
func (c *Core) keepLatestStamp(stamp int64) {
	if stamp != 0 && stamp > c.latestStamp() {
		c.index.Put(arrivedTable.key(), encodeCount(uint64(stamp)))
	}
}

func (c *Core) latestStamp() int64 { return int64(decodeCount(c.index.Get(arrivedTable.key()))) }

func (c *Core) logSeen(e seen.Entry) {
	if c.seenFile.Append(e); c.seenFile.NeedsRewrite() {
		c.seenFile.Rewrite(c.liveEntries())
	}
}

func (c *Core) liveEntries() []seen.Entry {
	c.seen.Prune()
	return c.seen.Entries()
}

func (c *Core) closeKnowledge() { c.locked(func() { c.seenFile.Close(c.liveEntries()) }) }
