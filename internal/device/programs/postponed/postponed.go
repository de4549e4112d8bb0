// Package postponed keeps the saves that are replaced while their new file waits to be sent.
//
// Such a file has no op yet, since it may be a step of a longer save, or its ignore rules are on their way. Its earlier
// saves are kept outside the queue, where nothing can send them, and become its first revisions if it does leave.
//
// It is a part of the core, as package tree describes. Its methods need the core locked.
package postponed

import (
	"slices"
	"sync/atomic"
	"time"

	"vouch/internal/device/programs/intent"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/rules/plan"
	"vouch/internal/device/rules/settle"
	"vouch/internal/device/rules/sharing"
	"vouch/internal/device/rules/timings"
	"vouch/internal/device/store/index"
	"vouch/internal/device/sync/ignorefiles"
	"vouch/internal/device/tree"
	"vouch/internal/device/upkeep/bodies"
	"vouch/internal/device/upkeep/rounds"
	"vouch/internal/wire"
)

// Core is what Saves ask of the file system.
type Core interface {
	tree.Host
	IsCompanion(tree.Key) bool
	HoldTurn(f *tree.Folder, turn uint64)
	ReleaseTurn(f *tree.Folder, turn uint64)
	// Quarantine keeps a save that is about to be dropped.
	Quarantine(f *tree.Folder, save *entry.Queued, reason string)
}

// Config is what Saves are made of.
type Config struct {
	Core      Core
	Index     *index.Index
	Table     tree.Table // Folder, serial → entry.Postponed. Folder, 0, serial → its feeder.
	Rules     *ignorefiles.Book
	Rounds    *rounds.Rounds
	Bodies    *bodies.Count
	Intent    *intent.Judge
	Stopwatch func() time.Time
}

// Saves holds their bytes as queued ops do.
type Saves struct {
	cfg     Config
	core    Core
	last    uint64
	weight  atomic.Int64
	byFile  map[tree.Key][]*save
	byPlace map[spot][]*save
}

type save struct {
	*entry.Postponed
	folder  *tree.Folder
	serial  uint64
	turn    uint64 // Zero once it holds up nothing.
	kept    time.Time
	feeder  intent.Feeder
	isWhole bool // The next save was not built on it, and its name is no working one.
	scratch bool // It goes with its deletion, as a lock or a working copy does.
}

type spot struct {
	directory tree.Key
	name      string
}

func spotOf(f *tree.Folder, place *wire.Place) spot {
	return spot{f.Key(place.GetDirectory()), string(place.GetName())}
}

func (s *save) file() tree.Key     { return s.folder.Key(s.Queued.Entry) }
func (s *save) place() *wire.Place { return s.Queued.Op.Place }

// New returns an empty set.
func New(cfg Config) *Saves {
	return &Saves{cfg: cfg, core: cfg.Core, byFile: map[tree.Key][]*save{}, byPlace: map[spot][]*save{}}
}

// Files counts those that have any.
func (p *Saves) Files() int { return len(p.byFile) }

// Weight estimates the memory that they take once they are ops. The core need not be locked.
func (p *Saves) Weight() int64 { return p.weight.Load() }

// Keep takes the last save that a file had at a place, if only a wait has kept that from creating it.
// A copied database that is moved away may yet get its journal there, so only its name's next file takes that save.
func (p *Saves) Keep(e tree.File, at *wire.Place, isCopiedDatabase bool) {
	if e.Agreed != nil || e.Saved.GetContent().GetSize() == 0 || e.Saved.MadeFromHeld || e.Link != 0 || // A link's other name may be ignored.
		e.Ignored && (!p.cfg.Rules.IsUndecided(e.Key) || p.core.IsCompanion(e.Key)) {
		return
	}
	if verbs, _ := plan.Outgoing(&entry.Entry{Kind: e.Kind, Place: at, Saved: e.Saved, Unsent: e.Unsent, Refused: e.Refused}); !slices.Contains(verbs, wire.Op_CREATE) {
		return
	} else if e.Saved.Doubt.GetReason() != "" && !e.Unsent.Synced {
		return // Its program did not finish it.
	}
	feeder, isEdited := p.cfg.Intent.Feeder(e), e.Draft != nil && !e.Draft.Truncated
	if feeder != 0 && !e.Unsent.Synced || p.LivesOn(e) {
		return // The next step may be taking a secret out of it, or stands for it.
	} else if feeder != 0 && p.cfg.Intent.CopiesShared(e) {
		feeder = 0
	}
	// What is renamed over it may be its next step, as from sed -i.
	isWhole := !isEdited && (e.Unsent.Synced || e.Draft != nil || isCopiedDatabase) && !p.isWorking(e, at)
	turn, isKept := p.admit(e, at, isWhole)
	if !isKept {
		return
	}
	job, name := p.cfg.Intent.AwaitedJob(e), string(at.Name)
	temporary := settle.IsTemporary(name) || p.cfg.Intent.HasUniqueName(e)
	s := p.keep(e.Key, e.Saved, at, turn, &entry.Postponed{
		Temporary: temporary || isCopiedDatabase,
		Step:      !e.Unsent.Synced && !isCopiedDatabase && (!e.Ignored || job != nil && p.cfg.Stopwatch().Sub(job.Made) < timings.Unpacking),
	})
	if s.scratch, s.isWhole, s.feeder = temporary, isWhole, feeder; feeder != 0 {
		p.cfg.Index.Put(p.feederKey(s), []byte{byte(feeder)})
	}
}

// LivesOn reports a fsynced save that may hold ignored text, and that its draft only adds to, by bytes or by transactions.
// It needs no place of its own in quarantine, but the next save counts as fsynced in its stead.
func (p *Saves) LivesOn(e tree.File) bool {
	next := e.GetDraft()
	return next != nil && e.Agreed == nil && e.Unsent.GetSynced() && p.cfg.Intent.Feeder(e) != 0 &&
		!next.Truncated && (!next.InPlace || next.Recovery != entry.Recovery_UNRECOVERABLE)
}

func (p *Saves) feederKey(s *save) []byte { return p.cfg.Table.In(s.folder, 0, s.serial) }

// A working file waits for as long as its saves go on, so those that it keeps must not fill the disk.
const (
	maxKept     = 256 << 20
	minSaveCost = 256 << 10
)

// isWorking reports a name that says plainly that its file is on the way to another.
func (p *Saves) isWorking(e tree.File, at *wire.Place) bool {
	return sharing.IsWorkingName(string(at.Name), false) || p.cfg.Intent.HasUniqueName(e)
}

// IsOverdue reports a new file that has been saved anew for longer than the steps of one save take. It has its name for good, and waits no more.
func (p *Saves) IsOverdue(e tree.File) bool {
	if len(p.byFile) == 0 || e.Agreed != nil || !e.Exists() || e.Saved.GetContent().GetSize() == 0 {
		return false
	}
	saves := p.byPlace[spotOf(e.Folder, e.Place)]
	first := slices.IndexFunc(saves, func(s *save) bool { return s.isWhole })
	return first >= 0 && saves[len(saves)-1].isWhole && saves[len(saves)-1].kept.Sub(saves[first].kept) >= timings.Scripted && !p.cfg.Rules.AreBeingWritten(e)
}

// admit takes every whole save, and all that wait for rules. Any other may be a mere step unless it was fsynced, and holds up its folder only briefly.
func (p *Saves) admit(e tree.File, at *wire.Place, isWhole bool) (turn uint64, isKept bool) {
	if e.Ignored || isWhole {
		return e.Turn, true
	}
	turn, earlier, used := e.Turn, p.near(e, at), uint64(0)
	if len(earlier) > 0 && time.Since(earlier[0].kept) >= timings.Scripted {
		turn = 0
		for _, s := range earlier {
			p.giveUpTurn(s)
			used += max(s.Queued.Op.Content.GetSize(), minSaveCost)
		}
	}
	return turn, e.Unsent.Synced && used < maxKept
}

// TakeBack takes a new file's ops, which are about to be dropped for a rule. It keeps the saves since the last name that the rule matches.
func (p *Saves) TakeBack(ops []tree.Op, matches func(tree.Op) bool) {
	for save, o := range ignorefiles.Unmatched(ops, matches) {
		p.keep(o.Key(), save.Save(), o.Op.Place, o.Position, &entry.Postponed{Temporary: settle.IsTemporary(string(o.Op.Place.Name))})
	}
}

// GiveUpTurns keeps a file's earlier saves from holding up its folder.
func (p *Saves) GiveUpTurns(e tree.File) {
	for _, s := range p.of(e) {
		p.giveUpTurn(s)
	}
}

func (p *Saves) keep(k tree.Key, saved *entry.Stored, at *wire.Place, turn uint64, terms *entry.Postponed) *save {
	terms.Queued = &entry.Queued{
		Op:    &wire.Op{Kind: wire.Kind_FILE, Place: at, Attributes: saved.Attributes, Content: saved.Content, Resumed: saved.Resumed, Doubt: saved.Doubt},
		Entry: k.ID, Blocks: entry.ChangedBlocks(nil, saved.Content), Bytes: &entry.Stored{Version: saved.Version, Partial: saved.Partial},
	}
	if p.cfg.Rounds.Live(saved.Version) == nil {
		terms.Queued.Bytes = &entry.Stored{Body: saved.Body, Partial: saved.Partial}
		p.cfg.Bodies.Join(saved.Body)
		p.cfg.Bodies.Use(nil, []uint64{saved.Body})
	}
	s := &save{Postponed: terms, folder: k.Folder, serial: p.last + 1, turn: turn, kept: time.Now()}
	p.core.HoldTurn(s.folder, s.turn)
	p.storeAt(s, p.core.PathWithin(k.Folder, at))
	if p.add(s); len(p.byFile) == 1 {
		p.core.WantUpkeep()
	}
	return s
}

// storeAt records a save with the path that it has now.
func (p *Saves) storeAt(s *save, path string) {
	s.Paths = append(slices.DeleteFunc(s.Paths, func(had []byte) bool { return string(had) == path }), []byte(path))
	row, _ := s.MarshalVT() // It has no way to fail.
	p.cfg.Index.Put(p.cfg.Table.In(s.folder, s.serial), row)
}

func (p *Saves) add(s *save) {
	at := spotOf(s.folder, s.place())
	p.last, p.byFile[s.file()], p.byPlace[at] = max(p.last, s.serial), append(p.byFile[s.file()], s), append(p.byPlace[at], s)
	p.weight.Add(outbox.WeightOf(s.Queued.Op))
	p.cfg.Rounds.Use(p.cfg.Rounds.Get(s.Queued.Bytes.Version))
}

// Recall runs during recovery. claim tracks a version, and reports whether it still holds some content.
func (p *Saves) Recall(f *tree.Folder, claim func(version uint64, holds *wire.Content) bool) {
	for _, serial := range slices.Compact(slices.Sorted(slices.Values(tree.LastParts(p.cfg.Index, p.cfg.Table.In(f))))) {
		s := &save{Postponed: new(entry.Postponed), folder: f, serial: serial, kept: time.Now()}
		_ = s.UnmarshalVT(p.cfg.Index.Get(p.cfg.Table.In(f, serial))) // It passed the index's checksum.
		if row := p.cfg.Index.Get(p.feederKey(s)); row != nil {
			s.feeder = intent.Feeder(row[0])
		}
		if s.Queued.Bytes.Body != 0 || claim(s.Queued.Bytes.Version, s.Queued.Op.Content) {
			p.add(s)
		} else {
			p.erase(s)
		}
	}
}

func (p *Saves) erase(s *save) {
	p.cfg.Index.Delete(p.cfg.Table.In(s.folder, s.serial))
	p.cfg.Index.Delete(p.feederKey(s))
}

func (p *Saves) drop(saves []*save) {
	for _, s := range saves {
		p.giveUpTurn(s)
		p.erase(s)
		p.weight.Add(-outbox.WeightOf(s.Queued.Op))
		remove(p.byFile, s.file(), s)
		remove(p.byPlace, spotOf(s.folder, s.place()), s)
		if p.cfg.Rounds.Release(p.cfg.Rounds.Get(s.Queued.Bytes.Version)); s.Queued.Bytes.Body != 0 {
			p.cfg.Bodies.Use([]uint64{s.Queued.Bytes.Body}, nil)
		}
	}
}

func remove[K comparable](lists map[K][]*save, k K, s *save) {
	i := slices.Index(lists[k], s)
	if lists[k] = slices.Delete(lists[k], i, i+1); len(lists[k]) == 0 {
		delete(lists, k)
	}
}

// Sweep lets go of the saves that no file will take, since theirs was deleted or stays here. It runs now and then, while there are any.
func (p *Saves) Sweep() {
	waits := map[*tree.Folder]bool{}
	var spent []*save
	for k, saves := range p.byFile {
		if _, asked := waits[k.Folder]; !asked {
			waits[k.Folder] = p.cfg.Rules.AreOnTheirWay(k.Folder)
		}
		for _, s := range saves {
			named := p.byPlace[spotOf(s.folder, s.place())] // The name may be between two saves.
			if (s.Temporary || !waits[k.Folder]) && time.Since(named[len(named)-1].kept) > timings.LongStep && !p.mayYetBeCreated(p.heir(s)) {
				spent = append(spent, s)
			}
		}
	}
	p.drop(spent)
	tree.Renew(&p.byFile)
	tree.Renew(&p.byPlace)
}

func (p *Saves) mayYetBeCreated(e tree.File) bool {
	return e.Exists() && e.Agreed == nil && (!e.Ignored || p.cfg.Rules.IsUndecided(e.Key))
}

// Bodies lists those that they use.
func (p *Saves) Bodies() (used []uint64) {
	for _, saves := range p.byFile {
		for _, s := range saves {
			if body := s.Queued.Bytes.Body; body != 0 {
				used = append(used, body)
			}
		}
	}
	return used
}
