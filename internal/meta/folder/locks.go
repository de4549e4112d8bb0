package folder

import (
	"slices"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// A lock is on a name, as history is, so it outlasts every way of saving. This file
// takes, releases and lists locks. lockrules.go says what they do to a commit.

// listedChanges is the most that news lists. Past it, reading the locks anew costs a device no more.
const listedChanges = 256

func (v view) locksKey(directory uint64) kv.Key { return v.table(lockTag).Number(directory) }
func (v view) lockKey(p *wire.Place) kv.Key     { return v.locksKey(p.GetDirectory()).Raw(p.GetName()) }
func (v view) holderKey(device string) kv.Key   { return v.table(holderTag).Raw([]byte(device)) }

func (v view) lockAt(p *wire.Place) *wire.Lock { return kv.Load[wire.Lock](v, v.lockKey(p)) }

// loadAll decodes the records whose keys have a prefix.
func loadAll[T any, R kv.Record[T]](r kv.Reader, prefix kv.Key) (records []*T) {
	kv.Scan(r, prefix, prefix.End(), func(key, value []byte) bool {
		records = append(records, kv.Decode[T, R](key, value))
		return true
	})
	return records
}

// Locks lists a folder's locks.
func Locks(r kv.Reader, request *wire.LocksRequest) (_ *wire.LocksReply, err error) {
	defer kv.Catch(&err)
	v := view{r, request.Folder}
	reply := &wire.LocksReply{Summary: v.state().Locks.GetSummary(), Locks: loadAll[wire.Lock](v, v.table(lockTag))}
	if names := newPaths(v.head); request.WithPaths {
		for _, lock := range reply.Locks {
			reply.Paths = append(reply.Paths, names.of(&wire.Revision{Place: lock.Place}))
		}
	}
	return reply, nil
}

// LockHolders lists who has locks in each of a shard's folders.
func LockHolders(r kv.Reader) (_ *wire.LockHolders, err error) {
	defer kv.Catch(&err)
	return &wire.LockHolders{Holders: loadAll[wire.LockHolder](r, kv.Table(holderTag))}, nil
}

func (s shard) changeLocks(request *wire.LockRequest, timeNs int64) {
	v := view{s.tx, request.Folder}
	w := &writer{view: v, tx: s.tx, format: s.format, folder: v.state(), device: request.Device, user: s.author(request.User), timeNs: timeNs}
	s.Lock = &wire.LockReply{}
	switch request.Verb {
	case wire.LockRequest_TAKE:
		head, err := w.toLock(request)
		file := request.File
		if s.format >= formats.NameLocks && err == nil {
			file = head.File
		}
		if s.format >= formats.LockReleases && w.mayPrecedeRelease(file, request.After) {
			s.Lock.Outdated = true
		} else if s.Refusal = err; err == nil {
			s.Lock.Lock, s.Lock.Seq, s.Refusal = w.take(head, request.Automatic)
		}
	case wire.LockRequest_RELEASE:
		if lock := w.lockAt(request.Place); lock != nil && lock.Id == request.Id && lock.Device == w.device {
			w.release(lock)
		}
	case wire.LockRequest_RELEASE_ALL:
		w.releaseAll(request.Id, request.Automatic)
	default:
		s.Refusal = rpc.Errorf(rpc.Invalid, "unknown verb %d", request.Verb)
	}
	if s.Lock.News = w.lockNews(); s.Lock.News == nil {
		s.Lock.News = &wire.LockNews{Summary: w.folder.Locks.GetSummary()}
		return
	}
	kv.Save(w.tx, w.table(folderTag), w.folder)
	s.Commits = append(s.Commits, &wire.FolderCommit{Folder: w.id, Locks: s.Lock.News})
}

func (s shard) endEveryLock() {
	holders := loadAll[wire.LockHolder](s.tx, kv.Table(holderTag))
	for _, holder := range slices.CompactFunc(holders, func(a, b *wire.LockHolder) bool { return a.Folder == b.Folder }) {
		v := view{s.tx, holder.Folder}
		w := &writer{view: v, tx: s.tx, format: s.format, folder: v.state()}
		for _, lock := range loadAll[wire.Lock](w, w.table(lockTag)) {
			w.endLock(lock)
		}
		s.Commits = append(s.Commits, &wire.FolderCommit{Folder: w.id, Locks: w.lockNews()})
		kv.Save(w.tx, w.table(folderTag), w.folder)
	}
}

// toLock returns the newest revision of what a request would lock. For an absent name it makes one up.
func (w *writer) toLock(request *wire.LockRequest) (*wire.Revision, error) {
	if w.format < formats.NameLocks || request.Place == nil {
		switch head := w.head(request.File); {
		case head == nil || head.Deleted:
			return nil, rpc.Errorf(rpc.NotFound, "the servers have no such file")
		case isDirectory(head):
			return nil, rpc.Errorf(rpc.Invalid, "a directory cannot be locked but by its name")
		default:
			return head, nil
		}
	}
	directory, node := w.node(request.Place.Directory)
	place := &wire.Place{Directory: directory, Name: request.Place.Name}
	if err := wire.CheckName(place.Name); err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "%v", err)
	} else if directory != wire.RootDirectory && (!node.GetIsDirectory() || node.Deleted) {
		return nil, rpc.Errorf(rpc.NotFound, "the servers have no such directory")
	} else if file := w.occupant(place); file != 0 {
		return w.head(file), nil
	}
	return &wire.Revision{File: wire.NameID(place), Place: place, Seq: w.folder.Head.Seq}, nil
}

// take gives even a lock that its device holds a new id, so that no release which is still on its way can end it.
func (w *writer) take(head *wire.Revision, automatic bool) (_ *wire.Lock, seq uint64, _ error) {
	old, summary, since := w.lockAt(head.Place), w.folder.Locks.GetSummary(), w.timeNs
	switch {
	case old != nil && old.Device != w.device:
		return old, head.Seq, nil
	case old != nil:
		automatic, since = automatic && old.Automatic, old.TimeNs
	case summary.GetCount() >= wire.MaxLocks:
		return nil, 0, rpc.Errorf(rpc.NoSpace, "the folder is at its limit of %d locks", wire.MaxLocks)
	case summary == nil:
		w.folder.Locks = &wire.FolderLocks{Summary: &wire.LockSummary{}}
	}
	lock := &wire.Lock{Id: summary.GetVersion() + 1, Device: w.device, User: w.user, Place: head.Place, File: head.File, Automatic: automatic, TimeNs: since, Trail: old.GetTrail()}
	w.putLock(lock)
	return lock, head.Seq, nil
}

func (w *writer) releaseAll(lastID uint64, onlyAutomatic bool) {
	if holder := kv.Load[wire.LockHolder](w, w.holderKey(w.device)); holder == nil || holder.LastId > lastID {
		return
	}
	for _, lock := range loadAll[wire.Lock](w, w.table(lockTag)) {
		if lock.Device == w.device && (lock.Automatic || !onlyAutomatic) {
			w.release(lock)
		}
	}
}

// putLock replaces whichever lock has the place.
func (w *writer) putLock(lock *wire.Lock) {
	if old := w.lockAt(lock.Place); old != nil {
		w.dropTrail(old)
		w.countLock(old, -1)
	}
	kv.Save(w.tx, w.lockKey(lock.Place), lock)
	w.putTrail(lock)
	w.countLock(lock, +1)
}

func (w *writer) endLock(lock *wire.Lock) {
	w.tx.Delete(w.lockKey(lock.Place))
	w.dropTrail(lock)
	w.countLock(lock, -1)
}

// countLock keeps all that follows from the locks in step with them.
func (w *writer) countLock(lock *wire.Lock, change int) {
	add := func(count *uint32) { *count = uint32(int(*count) + change) }
	holder := kv.Load[wire.LockHolder](w, w.holderKey(lock.Device))
	if holder == nil {
		holder = &wire.LockHolder{Folder: w.id, Device: lock.Device}
	}
	if add(&holder.Locks); lock.Automatic {
		add(&holder.Automatic)
	}
	if holder.LastId = max(holder.LastId, lock.Id); holder.Locks == 0 {
		w.tx.Delete(w.holderKey(lock.Device))
	} else {
		kv.Save(w.tx, w.holderKey(lock.Device), holder)
	}
	add(&w.folder.Locks.Summary.Count)
	if len(w.relocked) <= listedChanges && !slices.ContainsFunc(w.relocked, lock.Place.EqualVT) {
		w.relocked = append(w.relocked, lock.Place)
	}
}

// lockNews ends a step. It is nil if no lock changed.
func (w *writer) lockNews() *wire.LockNews {
	if len(w.relocked) == 0 {
		return nil
	}
	w.folder.Locks.Summary.Version++
	news := &wire.LockNews{Summary: w.folder.Locks.Summary}
	if len(w.relocked) > listedChanges {
		return news
	}
	for _, place := range w.relocked {
		if lock := w.lockAt(place); lock != nil {
			news.Begun = append(news.Begun, lock)
		} else {
			news.Ended = append(news.Ended, place)
		}
	}
	return news
}
