package supply

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/fetch"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
	"vouch/internal/device/upkeep/space"
	"vouch/internal/wire"
)

// A download of several blocks goes on from where its last attempt ended, shares its blocks with others, and stops once nobody wants it.

// errUnwanted has the core look at the file again, as after any download that could not fetch.
var errUnwanted = fmt.Errorf("nobody wants the download any more: %w", content.ErrNoFetch)

type fileID struct{ folder, file uint64 }

// downloads has its own lock, which is taken after the core's.
type downloads struct {
	mu        sync.Mutex
	running   []*large
	partway   map[fileID]*partway
	late      map[fileID]*late
	lateBytes int
	isSwept   bool // A goroutine looks at those now and then.
}

// large is one attempt. Its methods do nothing if it is nil.
type large struct {
	*Supply
	*partway
	id   fileID
	from *Sources
	stop context.CancelCauseFunc

	isTight bool // It was admitted on a guess, so each block asks for room.
	probed  wire.Hash
	probe   []byte
	donors  []*content.Version // Downloads that have ended meanwhile. Under the lock of downloads.
}

// Get makes a new version of what is wanted or, in place, repairs and fills the base. The core is not locked.
func (s *Supply) Get(ctx context.Context, name content.Name, from *Sources, inPlace bool) (*content.Version, error) {
	ctx, id := from.Within(ctx), fileID{name.Folder, name.File}
	if inPlace || from.Inline != nil || from.Want.GetSize() <= wire.BlockSize {
		transfer := space.Transfer{Name: name, Want: from.Want, Have: from.Have, Base: from.Base, InPlace: inPlace, IsInline: from.Inline != nil, Fetched: &from.Fetched}
		if err := s.Space.Admit(s.core.Context(), transfer); err != nil {
			return nil, err
		} else if inPlace {
			return nil, from.Base.Check(ctx, func(context.Context, int) error { return s.stopIf(id, isDeleted) })
		}
		if !fetch.IsAwaited(ctx) {
			s.core.AwaitRounds()
		}
		if from.Inline == nil {
			if prefetched, _ := s.prefetches.Claim(name.Folder, from.Have, from.Want); prefetched != nil {
				defer s.discardStage(prefetched)
				return prefetched.Finish(ctx, name, from.Want, from.Base, nil)
			}
		}
		return s.Store.Download(ctx, name, from.Want, from.Base, from.Inline)
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	l := s.begin(id, from, stop)
	l.choose(s.prefetches.Claim(name.Folder, from.Have, from.Want))
	version, err := l.run(ctx, name)
	if err != nil && errors.Is(context.Cause(ctx), errUnwanted) {
		err = errUnwanted
	}
	l.end(version, err)
	return version, err
}

func (s *Supply) begin(id fileID, from *Sources, stop context.CancelCauseFunc) *large {
	d := &s.downloads
	d.mu.Lock()
	defer d.mu.Unlock()
	l := &large{Supply: s, partway: d.partway[id], id: id, from: from, stop: stop}
	if delete(d.partway, id); l.partway == nil {
		l.partway = new(partway)
	}
	from.large, d.running = l, append(d.running, l)
	return l
}

// choose builds on the last attempt, or on a prefetch that has most of the file. Otherwise the base may be the better start, and those only lend their blocks.
func (l *large) choose(prefetched *content.Stage, matches int) {
	from, earlier := l.from, l.stage
	if l.stage = nil; earlier != nil {
		if held, suits := earlier.Holds(from.Want, from.Base); suits && held > int64(matches)*wire.BlockSize {
			l.stage = earlier
		}
	}
	if l.stage == nil && 2*matches > wire.BlockCount(from.Want.Size) {
		l.stage = prefetched
	}
	from.stages = slices.DeleteFunc([]*content.Stage{earlier, prefetched}, func(st *content.Stage) bool { return st == nil || st == l.stage })
}

func (l *large) run(ctx context.Context, name content.Name) (*content.Version, error) {
	from, need := l.from, content.NeedToDownload(l.from.Have, l.from.Want)
	var held int64
	if l.stage != nil {
		held, _ = l.stage.Holds(from.Want, from.Base)
	}
	if l.stage == nil {
		if err := l.weighEdit(ctx, name); err != nil {
			return nil, err
		}
	}
	if from.Fetched.Add(held); l.edit.isFor(from.Want) && l.edit.bytes > 0 {
		need.Peak, l.isTight = min(need.Peak, l.edit.bytes), true
	}
	held += l.leftBytes(l.disk)
	if err := l.Space.AdmitNeed(l.core.Context(), name, content.Need{Peak: max(0, need.Peak-held), Growth: need.Growth - held}, &from.Fetched); err != nil {
		return nil, err
	}
	if l.stage == nil {
		var err error
		if l.stage, err = l.Store.StageFor(name, from.Want, from.Base, l.isTight); err != nil {
			return nil, err
		}
	}
	return l.stage.Finish(ctx, name, from.Want, from.Base, nil)
}

// edit is what one block has shown of a revision that changes many.
type edit struct {
	of    *wire.Content
	bytes int64 // About how many it changes, or zero if that is most.
}

func (e edit) isFor(want *wire.Content) bool { return e.of != nil && entry.SameContent(e.of, want) }

// manyBlocks changed are worth a round trip, to learn whether they need a second copy of the file.
const manyBlocks = 8

// weighEdit fetches a changed block from the middle of the file, since its ends often change in their own ways.
func (l *large) weighEdit(ctx context.Context, name content.Name) error {
	from := l.from
	if from.Base == nil || l.edit.isFor(from.Want) || !mayFetch(ctx) {
		return nil
	}
	changed := slices.DeleteFunc(entry.ChangedBlocks(from.Have, from.Want), func(block uint32) bool {
		return int(block+1)*wire.BlockSize > int(min(from.Have.GetSize(), from.Want.Size)) || content.IsHole(from.Want, int(block))
	})
	if len(changed) <= manyBlocks {
		return nil
	}
	block := int(changed[len(changed)/2])
	hash := from.Want.BlockHash(block)
	old, err := from.Base.Block(l.core.LocalContext(), block)
	if err != nil || fetch.LikelyBase(from.Have, from.Want, hash) == nil {
		return nil //nolint:nilerr // The download does without its base.
	}
	data, err := l.Fetch(ctx, name, hash, wire.BlockSize)
	if err != nil {
		return fmt.Errorf("%w: %w", content.ErrUnavailable, err)
	} else if len(data) != wire.BlockSize {
		return nil
	}
	l.probed, l.probe, l.edit = hash, data, edit{of: from.Want}
	const page = 4 << 10
	differs := 0
	for at := 0; at < len(data); at += page {
		if !bytes.Equal(old[at:at+page], data[at:at+page]) {
			differs += page
		}
	}
	if 2*differs < len(data) {
		l.edit.bytes = int64(2*(differs+page)*len(changed)) + max(0, int64(from.Want.Size)-int64(from.Have.Size))
	}
	return nil
}

// take returns a block that was fetched ahead, came with an update, or came before a restart. It is unchecked only in the first case.
func (l *large) take(hash wire.Hash) []byte {
	if l == nil {
		return nil
	} else if l.probe != nil && hash == l.probed {
		return l.probe
	} else if data := l.takeLate(hash); data != nil {
		l.from.Fetched.Add(int64(len(data)))
		return data
	}
	data := l.takeLeft(l.disk, l.from.Want, hash)
	l.from.Fetched.Add(int64(len(data)))
	return data
}

func (l *large) lent() []*content.Version {
	if l == nil {
		return nil
	}
	l.downloads.mu.Lock()
	defer l.downloads.mu.Unlock()
	return slices.Clone(l.donors)
}

// mayGoOn is asked before each block, since a choice for a directory changes none of its files' entries.
func (l *large) mayGoOn() (err error) {
	if l == nil {
		return nil
	}
	if err = l.stopIf(l.id, l.isUnwanted); err != nil {
		l.stop(err)
	}
	if err == nil && l.isTight && l.Space.DiskRoom() < 0 {
		err = content.RoomOn(l.disk).Admit(content.Need{Peak: content.DownloadWorkers * wire.BlockSize / 8})
	}
	return err
}

func (s *Supply) stopIf(id fileID, is func(tree.File) bool) (err error) {
	s.core.Locked(func() {
		if f := tree.FolderWithID(s.core, id.folder); f != nil && is(s.core.Get(f.Key(id.file))) {
			err = errUnwanted
		}
	})
	return err
}

// isDeleted leaves out a file that being offline has hidden.
func isDeleted(e tree.File) bool { return e.Entry == nil || !e.Exists() && (!e.Alive() || e.Vacated()) }

func (s *Supply) isUnwanted(e tree.File) bool {
	return isDeleted(e) || s.Space.KeepOf(e) == entry.Keep_ON_DEMAND
}

// isObsolete reports that the file has been replaced by other bytes, and that most of these are yet to come.
// Never twice in a row, or a file that is saved more often than it can be fetched would never be whole.
func (l *large) isObsolete(e tree.File) bool {
	if !e.IsComing() || l.wasObsolete || entry.SameContent(e.Saved.Content, l.from.Want) {
		return false
	}
	lacked := entry.BytesIn(l.from.Want, entry.ChangedBlocks(l.from.Have, l.from.Want))
	inVain := entry.BytesIn(l.from.Want, entry.ChangedBlocks(e.Saved.Content, l.from.Want))
	return lacked > manyBlocks*wire.BlockSize && 2*l.from.Fetched.Load() < lacked && 2*inVain > int64(l.from.Want.Size)
}

// reviewLarge hears of each change to an entry.
func (s *Supply) reviewLarge(e tree.File) {
	d, id := &s.downloads, fileID{e.Folder.Id, e.ID}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, l := range d.running {
		if l.id != id {
			continue
		}
		if s.isUnwanted(e) {
			l.stop(errUnwanted)
		} else if l.isObsolete(e) {
			l.wasObsolete = true
			l.stop(errUnwanted)
		}
	}
	if d.late[id] != nil && !s.awaits(e) {
		d.dropLate(id)
	}
	if p := d.partway[id]; p != nil && !s.awaits(e) {
		delete(d.partway, id)
		s.core.Afterwards(func() { s.drop(p) })
	}
}

// end keeps what a failed attempt has, unless the fault may lie in that.
func (l *large) end(version *content.Version, err error) {
	d := &l.downloads
	d.mu.Lock()
	d.running = slices.DeleteFunc(d.running, func(other *large) bool { return other == l })
	for _, other := range d.running {
		if version != nil && other.id.folder == l.id.folder && len(other.donors) < maxDonors && sharesAny(l.from.Want, other.from.Want) {
			other.donors = append(other.donors, version.Retain())
		}
	}
	d.mu.Unlock()
	for _, donor := range l.donors {
		donor.Close()
	}
	isInterrupted := errors.Is(err, content.ErrUnavailable) || errors.Is(err, errUnwanted) || errors.Is(err, context.Canceled)
	if isInterrupted = isInterrupted && !errors.Is(err, syscall.ENOSPC); isInterrupted && l.stage == nil && len(l.from.stages) > 0 {
		l.stage, l.from.stages = l.from.stages[0], l.from.stages[1:]
	}
	for _, stage := range l.from.stages {
		l.discardStage(stage)
	}
	if !isInterrupted {
		if errors.Is(err, syscall.ENOSPC) && l.stage != nil {
			l.edit.bytes = 0 // The guess was wrong.
		}
		l.drop(l.partway)
	}
	if err != nil {
		l.core.Locked(func() { l.keep(l.id, l.partway) })
	}
}

func sharesAny(a, b *wire.Content) bool {
	hashes := map[wire.Hash]bool{}
	for _, hash := range wire.SplitHashes(a.Hashes) {
		hashes[hash] = true
	}
	return slices.ContainsFunc(wire.SplitHashes(b.Hashes), func(hash wire.Hash) bool { return hashes[hash] })
}
