// Package postponed keeps the saves of new files that wait for their ignore rules.
//
// Such a file has no op yet, so each save would replace the last without a trace. They are kept outside the queue,
// where nothing can send them, and become the file's first revisions if the rules let it leave.
//
// It is a part of the core, as package tree describes. Its methods need the core locked.
package postponed

import (
	"bytes"
	"cmp"
	"slices"

	"vouch/internal/device/bodies"
	"vouch/internal/device/entry"
	"vouch/internal/device/index"
	"vouch/internal/device/outbox"
	"vouch/internal/device/rounds"
	"vouch/internal/device/rulebook"
	"vouch/internal/device/settle"
	"vouch/internal/device/sharing"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Config is what Saves are made of.
type Config struct {
	Core   tree.Host
	Index  *index.Index
	Table  tree.Table // Folder, serial → entry.Queued. Its From is the name that it stays with if its file goes.
	Rules  *rulebook.Book
	Rounds *rounds.Rounds
	Bodies *bodies.Count
}

// Saves holds their bytes as queued ops do.
type Saves struct {
	cfg     Config
	last    uint64
	weight  int64
	byFile  map[tree.Key][]*save
	byPlace map[tree.Spot][]*save
}

type save struct {
	*entry.Queued
	folder *tree.Folder
	serial uint64
}

// New returns an empty set.
func New(cfg Config) *Saves {
	return &Saves{cfg: cfg, byFile: map[tree.Key][]*save{}, byPlace: map[tree.Spot][]*save{}}
}

// Files counts those that have any.
func (p *Saves) Files() int { return len(p.byFile) }

// Weight estimates the memory that they take once they are ops.
func (p *Saves) Weight() int64 { return p.weight }

// Keep takes a file's last save, which only its rules keep from being an op. With staysWithName, the next file at its place inherits it.
func (p *Saves) Keep(e tree.File, op []byte, staysWithName bool) {
	saved := e.Saved
	if e.Kind != wire.Kind_FILE || e.Link != 0 || !isSound(saved) || p.current(e) != nil { // A link's other name may be ignored.
		return
	}
	s := &save{folder: e.Folder, serial: p.last + 1, Queued: &entry.Queued{
		Op:    &wire.Op{Id: op, Kind: e.Kind, Place: e.Place, Attributes: saved.Attributes, Content: saved.Content, Resumed: saved.Resumed},
		Entry: e.ID, Blocks: entry.ChangedBlocks(nil, saved.Content), Bytes: &entry.Stored{Version: saved.Version},
	}}
	if p.cfg.Rounds.Live(saved.Version) == nil {
		s.Bytes = &entry.Stored{Body: saved.Body}
		p.cfg.Bodies.Join(saved.Body)
		p.cfg.Bodies.Use(nil, []uint64{saved.Body})
	}
	if staysWithName {
		s.From = e.Place
	}
	p.storeAt(s, p.cfg.Core.PathWithin(e.Folder, e.Place))
	p.add(s)
}

// storeAt records a save with the path that it has now.
func (p *Saves) storeAt(s *save, path string) {
	s.Paths = append(slices.DeleteFunc(s.Paths, func(had []byte) bool { return string(had) == path }), []byte(path))
	row, _ := s.MarshalVT() // It has no way to fail.
	p.cfg.Index.Put(p.cfg.Table.In(s.folder, s.serial), row)
}

// isSound is false of a save that may be unfinished. Nothing could hold or mark it once it has been replaced.
func isSound(saved *entry.Stored) bool {
	return !saved.Partial && !saved.Beginning && saved.Doubt == nil && saved.Check != entry.Check_PUT_OFF
}

// current returns what is kept of a file's last save, or nil.
func (p *Saves) current(e tree.File) *save {
	saves := p.byFile[e.Key]
	if len(saves) == 0 || e.Saved == nil || !entry.SameContent(saves[len(saves)-1].Op.Content, e.Saved.Content) {
		return nil
	}
	return saves[len(saves)-1]
}

// Changed lets go of a save that has come into doubt and of a private file's, and follows the others to each new path.
func (p *Saves) Changed(change tree.Change) {
	e := change.After
	if s := p.current(e); s != nil && !isSound(e.Saved) {
		p.drop([]*save{s})
	}
	if len(p.byFile) == 0 || !e.Exists() {
		return
	}
	if from := change.Before.GetPlace(); from != nil && !from.EqualVT(e.Place) {
		p.follow(e, from)
	}
	if e.IsPrivate() {
		p.drop(slices.DeleteFunc(p.of(e), func(s *save) bool { return s.isSetAsideAt(e.Place) }))
	}
}

func (p *Saves) follow(e tree.File, from *wire.Place) {
	now := p.cfg.Core.PathWithin(e.Folder, e.Place)
	for _, s := range p.byFile[e.Key] {
		if !s.isSetAsideAt(e.Place) {
			p.storeAt(s, now)
		}
	}
	if !e.IsDir() {
		return
	}
	before := []byte(p.cfg.Core.PathWithin(e.Folder, from) + "/")
	for _, saves := range p.byFile {
		for _, s := range saves {
			if rest, isBeneath := bytes.CutPrefix(s.Paths[len(s.Paths)-1], before); isBeneath && s.folder == e.Folder {
				p.storeAt(s, now+"/"+string(rest))
			}
		}
	}
}

// isSetAsideAt reports a place where a program puts it while it makes the next save. That says nothing of its content.
func (s *save) isSetAsideAt(place *wire.Place) bool {
	name := string(place.Name)
	return (settle.OfMove(s.Op.Place, place) == settle.Backup || sharing.IsWorkingName(name, false)) && !sharing.LooksSecret(name, false)
}

func (p *Saves) add(s *save) {
	file, spot := s.folder.Key(s.Entry), tree.SpotOf(s.folder, s.Op.Place)
	p.last, p.byFile[file], p.byPlace[spot] = max(p.last, s.serial), append(p.byFile[file], s), append(p.byPlace[spot], s)
	p.weight += outbox.WeightOf(s.Queued)
	p.cfg.Rounds.Use(p.cfg.Rounds.Get(s.Bytes.Version))
}

// Recall runs during recovery. claim tracks a version, and reports whether it still holds some content.
func (p *Saves) Recall(f *tree.Folder, claim func(version uint64, holds *wire.Content) bool) {
	for _, serial := range tree.LastParts(p.cfg.Index, p.cfg.Table.In(f)) {
		s := &save{Queued: new(entry.Queued), folder: f, serial: serial}
		_ = s.UnmarshalVT(p.cfg.Index.Get(p.cfg.Table.In(f, serial))) // It passed the index's checksum.
		if s.Bytes.Body != 0 || claim(s.Bytes.Version, s.Op.Content) {
			p.add(s)
		} else {
			p.cfg.Index.Delete(p.cfg.Table.In(f, serial))
		}
	}
}

func (p *Saves) drop(saves []*save) {
	for _, s := range saves {
		p.cfg.Index.Delete(p.cfg.Table.In(s.folder, s.serial))
		p.weight -= outbox.WeightOf(s.Queued)
		remove(p.byFile, s.folder.Key(s.Entry), s)
		remove(p.byPlace, tree.SpotOf(s.folder, s.Op.Place), s)
		if p.cfg.Rounds.Release(p.cfg.Rounds.Get(s.Bytes.Version)); s.Bytes.Body != 0 {
			p.cfg.Bodies.Use([]uint64{s.Bytes.Body}, nil)
		}
	}
}

func remove[K comparable](lists map[K][]*save, k K, s *save) {
	i := slices.Index(lists[k], s)
	if lists[k] = slices.Delete(lists[k], i, i+1); len(lists[k]) == 0 {
		delete(lists, k)
	}
}

// heir returns the file whose history a save belongs to, if any. History follows the name, once its own file is gone or a backup.
func (p *Saves) heir(s *save) tree.File {
	own := p.cfg.Core.Get(s.folder.Key(s.Entry))
	if s.From != nil && (!own.Exists() || settle.OfMove(s.From, own.Place) == settle.Backup) {
		if next := p.cfg.Core.At(s.folder, s.From); next.Exists() && next.Kind == wire.Kind_FILE {
			return next
		}
	}
	return own
}

// of lists those whose heir a file is, oldest first.
func (p *Saves) of(e tree.File) []*save {
	saves := slices.Concat(p.byFile[e.Key], p.byPlace[tree.SpotOf(e.Folder, e.Place)])
	slices.SortFunc(saves, func(a, b *save) int { return cmp.Compare(a.serial, b.serial) })
	return slices.DeleteFunc(slices.Compact(saves), func(s *save) bool { return p.heir(s).Key != e.Key })
}

// Take returns the ops that lead up to the last save of a file that is about to be created. They must be queued in this transaction.
func (p *Saves) Take(e tree.File) (chain []*entry.Queued) {
	if len(p.byFile) == 0 {
		return nil
	}
	saves := p.of(e)
	p.drop(saves)
	last := new(wire.Op)
	for _, s := range saves {
		if !p.mayLeave(s, e) || last.Id != nil && entry.SameContent(last.Content, s.Op.Content) {
			continue
		}
		s.Entry, s.From, s.Paths, s.Op.File, s.Op.Place, s.Op.Parent = e.ID, nil, nil, e.ID, e.Place, last.Id
		if s.Op.Verb = wire.Op_WRITE; last.Id == nil {
			s.Op.Verb = wire.Op_CREATE
		}
		chain, last = append(chain, s.Queued), s.Op
	}
	if len(chain) > 0 && entry.SameContent(last.Content, e.Saved.Content) {
		return chain[:len(chain)-1]
	}
	return chain
}

// mayLeave asks the rules about every path that a save has had, since they have judged its heir only where that is now.
func (p *Saves) mayLeave(s *save, heir tree.File) bool {
	directory := p.cfg.Core.Get(s.folder.Key(s.Op.Place.Directory))
	return directory.Exists() && !directory.Ignored && !p.cfg.Rules.KeepsNewFiles(heir, s.Op.Place) && !p.cfg.Rules.AreUnreadAt(s.folder, s.Op.Place) &&
		!slices.ContainsFunc(s.Paths, func(path []byte) bool { return p.cfg.Rules.MayKeep(s.folder, string(path)) })
}

// Sweep lets go of the saves that no file will take. It runs now and then, while there are any.
func (p *Saves) Sweep() {
	waits := map[*tree.Folder]bool{}
	var spent []*save
	for k, saves := range p.byFile {
		if _, asked := waits[k.Folder]; !asked {
			waits[k.Folder] = p.cfg.Rules.AreOnTheirWay(k.Folder)
		}
		for _, s := range saves {
			if !waits[k.Folder] && !p.mayYetBeCreated(p.heir(s)) {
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
			if s.Bytes.Body != 0 {
				used = append(used, s.Bytes.Body)
			}
		}
	}
	return used
}
