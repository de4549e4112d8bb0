package postponed

import (
	"bytes"
	"cmp"
	"slices"

	"vouch/internal/device/programs/intent"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/order"
	"vouch/internal/device/rules/settle"
	"vouch/internal/device/rules/sharing"
	"vouch/internal/device/rules/timings"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// MakesWay reports a move that frees a name for its next save.
func MakesWay(from, to *wire.Place) bool {
	if to.Directory == from.Directory && bytes.HasPrefix(to.Name, from.Name) {
		return len(to.Name) > len(from.Name)
	}
	return !settle.IsTemporary(string(from.Name)) && (settle.IsBackup(from, to) || settle.OfMove(from, to) == settle.Backup)
}

// heir returns the file whose history a save belongs to, if any. History follows the name, once its own file is gone or a backup.
func (p *Saves) heir(s *save) tree.File {
	own := p.core.Get(s.file())
	hasMovedOn := own.Exists() && !own.Place.EqualVT(s.place())
	if !own.Exists() || MakesWay(s.place(), own.Place) {
		if next := p.core.At(s.folder, s.place()); next.Exists() && next.Kind == wire.Kind_FILE && next.Agreed == nil {
			return next
		}
	}
	if hasMovedOn && s.Temporary {
		return tree.File{}
	}
	return own
}

// near lists a file's own, and those that were made at its place, oldest first.
func (p *Saves) near(e tree.File, place *wire.Place) []*save {
	saves := slices.Concat(p.byFile[e.Key], p.byPlace[spotOf(e.Folder, place)])
	slices.SortFunc(saves, func(a, b *save) int { return cmp.Compare(a.serial, b.serial) })
	return slices.Compact(saves)
}

// of lists those whose heir a file is.
func (p *Saves) of(e tree.File) []*save {
	if len(p.byFile) == 0 {
		return nil
	}
	return slices.DeleteFunc(p.near(e, e.Place), func(s *save) bool { return p.heir(s).Key != e.Key })
}

// Changed follows saves to each new path. It lets go of a private file's, and of the steps that led to another name or to none.
func (p *Saves) Changed(change tree.Change) {
	if len(p.byFile) == 0 {
		return
	}
	e, from := change.After, change.Before.GetPlace()
	if e.Exists() && from != nil && !from.EqualVT(e.Place) {
		p.follow(e, from)
	}
	for _, s := range p.near(e, cmp.Or(from, e.Place)) {
		heir, isOwn := p.heir(s), s.file() == e.Key
		switch {
		case e.Exists() && e.IsPrivate() && !s.isSetAsideAt(e.Place),
			!heir.Exists() && (s.Step || s.scratch && !e.Exists() || isOwn && e.Exists() && !MakesWay(s.place(), e.Place)):
			p.drop([]*save{s})
		case !heir.Exists() || heir.Turn == 0 || heir.Agreed != nil:
			p.giveUpTurn(s)
		}
	}
}

func (p *Saves) follow(e tree.File, from *wire.Place) {
	now := p.core.PathWithin(e.Folder, e.Place)
	for _, s := range p.byFile[e.Key] {
		if !s.isSetAsideAt(e.Place) {
			p.storeAt(s, now)
		}
	}
	if !e.IsDir() {
		return
	}
	before := []byte(p.core.PathWithin(e.Folder, from) + "/")
	for _, saves := range p.byFile {
		for _, s := range saves {
			if rest, isBeneath := bytes.CutPrefix(s.Paths[len(s.Paths)-1], before); isBeneath && s.folder == e.Folder {
				p.storeAt(s, now+"/"+string(rest))
			}
		}
	}
}

const displacedReason = "unsent: it is an earlier save of a file that was waiting for ignore rules when a colleague's took its name"

// Displace runs before sync moves a file aside. Its history goes along, since the name's is now a colleague's.
// What awaits rules stays here from then on, and keeps only its last save, so the others go to quarantine.
func (p *Saves) Displace(e tree.File, to *wire.Place) {
	if p.cfg.Rules.EndWait(e) {
		for k, saves := range p.byFile {
			for _, s := range slices.Clone(saves) {
				if heir := p.heir(s); k.Folder == e.Folder && heir.Exists() && p.core.Within(heir.Key, e.Key) {
					p.core.Quarantine(s.folder, s.Queued, displacedReason)
					p.drop([]*save{s})
				}
			}
		}
	}
	for _, s := range p.of(e) {
		remove(p.byPlace, spotOf(s.folder, s.place()), s)
		s.Queued.Op.Place = to
		p.byPlace[spotOf(s.folder, to)] = append(p.byPlace[spotOf(s.folder, to)], s)
		p.storeAt(s, p.core.PathWithin(s.folder, to))
	}
}

// isSetAsideAt reports a place where a program puts it while it makes the next save. That says nothing of its content.
func (s *save) isSetAsideAt(place *wire.Place) bool {
	name := string(place.Name)
	return !place.EqualVT(s.place()) && (settle.OfMove(s.place(), place) == settle.Backup || sharing.IsWorkingName(name, false)) && !sharing.LooksSecret(name, false)
}

func (p *Saves) giveUpTurn(s *save) {
	if s.turn != 0 {
		p.core.ReleaseTurn(s.folder, s.turn)
		p.core.Announce()
		s.turn = 0
	}
}

// Turns lists those that a folder's saves hold.
func (p *Saves) Turns(f *tree.Folder) (held []uint64) {
	for _, saves := range p.byFile {
		for _, s := range saves {
			if s.folder == f && s.turn != 0 {
				held = append(held, s.turn)
			}
		}
	}
	return held
}

// HoldsUp reports whether a save from no later than a position is yet to be queued.
func (p *Saves) HoldsUp(f *tree.Folder, position uint64) bool {
	return slices.ContainsFunc(p.Turns(f), func(turn uint64) bool { return turn <= position })
}

// goOn reports saves that span longer than the steps of one save take.
func goOn(saves []*save) bool {
	if len(saves) == 0 {
		return false
	}
	last, patience := saves[len(saves)-1], timings.Scripted
	if last.Step {
		patience = timings.Rendering
	}
	return last.kept.Sub(saves[0].kept) >= patience
}

// Take returns the ops that lead up to the last save of a file that is about to be created, each with its turn, and then that save's turn.
// They must be queued in this transaction.
func (p *Saves) Take(e tree.File, newID func() []byte) (chain []order.Placed, turn uint64) {
	saves, last := p.of(e), new(wire.Op)
	defer p.drop(saves)
	wereSteps, feeder := !goOn(saves) && !p.IsOverdue(e), p.cfg.Intent.Feeder(e)
	for _, s := range saves {
		op := s.Queued.Op
		if s.Step && wereSteps || !p.mayLeave(s, e) || last.Id != nil && entry.SameContent(last.Content, op.Content) {
			continue
		}
		if !s.isAsPublicAs(feeder, wereSteps) {
			if !s.Step && !entry.SameContent(op.Content, e.Saved.Content) {
				p.core.Quarantine(s.folder, s.Queued, privateReason)
			}
			continue
		}
		queued := s.Queued.CloneVT()
		op = queued.Op
		queued.Entry, op.Id, op.File, op.Place, op.Parent = e.ID, newID(), e.ID, e.Place, last.Id
		if last.Id != nil {
			op.Verb = wire.Op_WRITE
		}
		chain, last = append(chain, order.Placed{Queued: queued, Position: s.turn}), op
	}
	if turn = e.Turn; len(chain) > 0 && entry.SameContent(last.Content, e.Saved.Content) {
		chain, turn = chain[:len(chain)-1], cmp.Or(chain[len(chain)-1].Position, turn)
	}
	for i, next := len(chain)-1, turn; i >= 0; i-- {
		next = cmp.Or(chain[i].Position, next)
		chain[i].Position = next
	}
	return chain, turn
}

const privateReason = "unsent: it may have been made from an ignored file, and was replaced before it left"

// isAsPublicAs reports whether a save is no likelier to hold ignored text than its file's last, which is about to leave. A later save may have taken the secret out.
func (s *save) isAsPublicAs(last intent.Feeder, wereSteps bool) bool {
	return s.feeder == 0 || last > intent.FedEarlier && (s.feeder == intent.FedByShell || !wereSteps)
}

// mayLeave asks the rules about every path that a save has had, since they have judged its heir only where that is now.
func (p *Saves) mayLeave(s *save, heir tree.File) bool {
	directory := p.core.Get(s.folder.Key(s.place().Directory))
	return directory.Exists() && !directory.Ignored && !p.cfg.Rules.KeepsNewFiles(heir, s.place()) &&
		!slices.ContainsFunc(s.Paths, func(path []byte) bool { return p.cfg.Rules.MayKeep(s.folder, string(path)) })
}
