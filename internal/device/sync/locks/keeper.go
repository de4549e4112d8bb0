package locks

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"vouch/internal/clock"
	"vouch/internal/wire"
)

const (
	// askPatience is how long an open waits for the servers before it goes ahead without its lock.
	askPatience = 5 * time.Second
	// headPatience is how long it then waits for the last holder's save.
	headPatience = 30 * time.Second
	pollInterval = 20 * time.Millisecond
)

// Servers is the way to the shards. Its calls fail soon when the device is offline.
type Servers interface {
	Lock(context.Context, *wire.LockRequest) (*wire.LockReply, error)
	Locks(context.Context, *wire.LocksRequest) (*wire.LocksReply, error)
	LockSummaries(ctx context.Context, folders []uint64) (map[uint64]*wire.LockSummary, error)
	// Offline returns why the servers count as gone, or nil.
	Offline() error
}

// Files is the device's file system, which holds the tables.
type Files interface {
	// ReviseLocks gives revise a folder's table to itself, and makes its changes show.
	ReviseLocks(folder uint64, revise func(*Table) []Change)
	Standing(File) Standing
	// AwaitHead returns once a file opens as a revision or a later one, with all its bytes here if whole is set, or once only a person can bring that about.
	AwaitHead(ctx context.Context, head *wire.AwaitRequest, whole bool) error
}

// File is a file, a name, or both.
type File struct {
	Folder, ID uint64
	Place      *wire.Place
	ByName     bool // It is a directory, or absent.
}

// Standing is how a file stands on this device.
type Standing struct {
	Path     string
	Lock     *wire.Lock // Whoever holds it.
	Alike    *wire.Lock // For an absent name: another device's on one that a share takes for it.
	Exists   bool
	Known    bool   // The servers have it.
	Moving   bool   // They have it under another path, until a move that was made here is acknowledged.
	Open     bool   // For writing.
	Drafted  bool   // It has writes that are not a finished save: in progress, or held.
	Unsent   bool   // It has changes that are not acknowledged.
	Deferred string // Why the servers refuse those for now.
	ReadOnly bool   // Its folder is.
	Behind   bool   // It has a newer revision than is shown.
}

func (s Standing) idle() bool { return !s.Open && !s.Drafted && !s.Unsent }

// TakenError says that another device holds a lock.
type TakenError struct{ Lock *wire.Lock }

func (e *TakenError) Error() string {
	return fmt.Sprintf("it is locked by %s, since %s", wire.Author(e.Lock.User, e.Lock.Device), time.Unix(0, e.Lock.TimeNs).Format("2006-01-02 15:04 MST"))
}

// ErrNotShown means that a file's newest revision did not arrive in time for an open.
var ErrNotShown = errors.New("its newest revision is still on its way")

// Keeper takes and releases this device's locks, and keeps the tables current.
type Keeper struct {
	device  string
	servers Servers
	files   Files
	ctx     context.Context // Ends at Stop.
	stop    context.CancelFunc
	workers sync.WaitGroup

	mu       sync.Mutex
	turns    map[subject]chan struct{}
	tended   map[uint64]chan struct{} // The folders that have a goroutine, and what wakes it.
	unlocked map[subject]error        // Files that are open for writing without their lock, and why.
	leaving  map[subject]bool         // By a lock's id: its end will be this device's own doing.
	current  map[subject]bool         // By a lock's id: see isCurrent.
	failed   map[subject]*wire.Place  // Files whose Take got no answer, and may yet be granted.
	lost     []File
}

// subject is a file or a lock, by its id. With none it is the folder's table.
type subject struct{ folder, id uint64 }

// NewKeeper returns a Keeper that may be used after Start.
func NewKeeper(device string) *Keeper {
	k := &Keeper{device: device, turns: map[subject]chan struct{}{}, tended: map[uint64]chan struct{}{}, unlocked: map[subject]error{}, leaving: map[subject]bool{}, current: map[subject]bool{}, failed: map[subject]*wire.Place{}}
	k.ctx, k.stop = context.WithCancel(context.Background())
	return k
}

// Start does no work itself: that begins with a connection, or an open.
func (k *Keeper) Start(servers Servers, files Files) { k.servers, k.files = servers, files }

// Stop ends the background work. The locks stay.
func (k *Keeper) Stop() {
	k.mu.Lock()
	k.stop()
	k.mu.Unlock()
	k.workers.Wait()
}

// turn keeps the requests about one subject from overlapping.
func (k *Keeper) turn(ctx context.Context, s subject) (end func(), _ error) {
	for {
		k.mu.Lock()
		taken := k.turns[s]
		if taken == nil {
			ended := make(chan struct{})
			k.turns[s] = ended
			k.mu.Unlock()
			return func() {
				k.mu.Lock()
				defer k.mu.Unlock()
				delete(k.turns, s)
				close(ended)
			}, nil
		}
		k.mu.Unlock()
		select {
		case <-taken:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (k *Keeper) mine(lock *wire.Lock) bool { return lock != nil && lock.Device == k.device }

// take needs the file's turn.
func (k *Keeper) take(ctx context.Context, f File, automatic bool) (*wire.LockReply, error) {
	if automatic {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, askPatience, errSilent)
		defer cancel()
	}
	var known uint64
	k.inspect(f.Folder, func(t *Table) { known = t.version })
	var reply *wire.LockReply
	for ; reply == nil || reply.Outdated; known = reply.News.GetSummary().GetVersion() {
		var err error
		request := &wire.LockRequest{Folder: f.Folder, File: f.ID, Automatic: automatic, After: new(known)}
		if f.ByName {
			request.Place = f.Place
		}
		if reply, err = k.servers.Lock(ctx, request); err != nil {
			return nil, err
		}
	}
	if k.Hear(f.Folder, reply.News); reply.Lock == nil {
		return nil, errors.New("the servers named no lock")
	} else if !k.mine(reply.Lock) {
		return nil, &TakenError{reply.Lock}
	}
	k.forgetProblems(f)
	return reply, nil
}

// release needs the turn of the lock's file.
func (k *Keeper) release(ctx context.Context, folder uint64, lock *wire.Lock) error {
	k.mu.Lock()
	k.leaving[subject{folder, lock.Id}] = true
	delete(k.current, subject{folder, lock.Id}) // Even a request that fails may end it.
	k.mu.Unlock()
	reply, err := k.servers.Lock(ctx, &wire.LockRequest{Folder: folder, Verb: wire.LockRequest_RELEASE, Place: lock.Place, Id: lock.Id})
	if err == nil {
		k.Hear(folder, reply.News)
	}
	return err
}

// releaseIf looks at a file again once it has its turn, and releases its lock if it may.
func (k *Keeper) releaseIf(ctx context.Context, f File, may func(Standing) bool) error {
	end, err := k.turn(ctx, subject{f.Folder, f.ID})
	if err != nil {
		return err
	}
	defer end()
	if s := k.files.Standing(f); k.mine(s.Lock) && may(s) {
		return k.release(ctx, f.Folder, s.Lock)
	}
	return nil
}

// Take locks a file until Release, and returns once its newest revision is here, so that the device may go offline.
func (k *Keeper) Take(ctx context.Context, f File) error {
	if f.ID == 0 {
		f.ID = wire.NameID(f.Place)
	}
	end, err := k.turn(ctx, subject{f.Folder, f.ID})
	if err != nil {
		return err
	}
	defer end()
	before := k.files.Standing(f).Lock
	taken, err := k.take(ctx, f, false)
	if k.noteTake(f, before, err); err != nil {
		return err
	}
	if err := k.awaitHead(ctx, f.Folder, taken, !f.ByName); err != nil {
		return fmt.Errorf("it is locked, but its newest revision is not here yet: %w", err)
	}
	if s := k.files.Standing(f); s.Behind && k.mine(s.Lock) {
		stale := errors.New("a newer revision is waiting until the file here is closed, accepted or discarded. Do that first")
		if k.mine(before) && !before.Automatic {
			return stale
		}
		return errors.Join(stale, k.release(ctx, f.Folder, s.Lock))
	}
	return nil
}

// noteTake remembers a failure, since whoever was told of it will never release a lock that comes all the same.
func (k *Keeper) noteTake(f File, before *wire.Lock, err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if _, refused := errors.AsType[*TakenError](err); err == nil {
		delete(k.failed, subject{f.Folder, f.ID})
	} else if !refused && (!k.mine(before) || before.Automatic) {
		k.failed[subject{f.Folder, f.ID}] = f.Place
		k.tend(f.Folder)
	}
}

// endsWhenIdle reports a lock of this device that no person will release.
func (k *Keeper) endsWhenIdle(folder uint64, lock *wire.Lock) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.mine(lock) && (lock.Automatic || lock.Place.EqualVT(k.failed[subject{folder, lock.File}]))
}

// awaitHead follows take. It gives up when the device goes offline.
func (k *Keeper) awaitHead(ctx context.Context, folder uint64, taken *wire.LockReply, whole bool) (err error) {
	head := &wire.AwaitRequest{Folder: folder, File: taken.Lock.File, Seq: taken.Seq}
	for again := true; again; {
		try, cancel := context.WithTimeout(ctx, tendInterval)
		err = k.files.AwaitHead(try, head, whole)
		cancel()
		if again = errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil; again {
			err = k.servers.Offline()
			again = err == nil
		}
	}
	if err == nil {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.current[subject{folder, taken.Lock.Id}] = true
	}
	return err
}

// isCurrent reports a lock of this device under which the file's newest revision has been shown.
func (k *Keeper) isCurrent(folder uint64, lock *wire.Lock) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.mine(lock) && k.current[subject{folder, lock.Id}]
}

// AwaitSent returns once a file's changes are acknowledged. It fails if only a person can bring that about.
func (k *Keeper) AwaitSent(ctx context.Context, f File) error {
	return k.await(ctx, f, func(s Standing) (bool, error) {
		if s.Drafted {
			return true, errors.New("it is still being written, or is held. Close it, or run `vouch accept` or `vouch discard`")
		}
		return !s.Unsent, nil
	})
}

// AwaitMoved is AwaitSent for the moves that gave a file its path.
func (k *Keeper) AwaitMoved(ctx context.Context, f File) error {
	return k.await(ctx, f, func(s Standing) (bool, error) { return !s.Moving, nil })
}

func (k *Keeper) await(ctx context.Context, f File, isOver func(Standing) (bool, error)) error {
	for {
		s := k.files.Standing(f)
		switch over, err := isOver(s); {
		case over:
			return err
		case s.Deferred != "":
			return errors.New("its changes wait on this device, because " + s.Deferred)
		case k.servers.Offline() != nil:
			return k.servers.Offline()
		case !clock.Sleep(ctx, pollInterval):
			return ctx.Err()
		}
	}
}

// Release ends this device's lock on a file once its saves are acknowledged, so that the next holder starts from the last.
// It reports whether there was one.
func (k *Keeper) Release(ctx context.Context, f File) (held bool, _ error) {
	for ; ; held = true {
		err := k.CatchUp(ctx, f.Folder)
		if err != nil {
			return held, err
		}
		switch s := k.files.Standing(f); {
		case s.Lock == nil, held && !k.mine(s.Lock):
			return held, nil
		case !k.mine(s.Lock):
			return held, &TakenError{s.Lock}
		case s.Drafted || s.Unsent: // The lock may move with them, so it is looked up again.
			err = k.AwaitSent(ctx, f)
		default:
			err = k.releaseIf(ctx, f, func(now Standing) bool { return !now.Drafted && !now.Unsent })
		}
		if err != nil {
			return held, fmt.Errorf("it stays locked: %w", err)
		}
	}
}

// Open runs before a listed file is opened for writing, and opened follows the open. It takes the file's lock, and
// waits for its newest revision. If the servers do not answer it lets the open go ahead, and takes the lock later.
func (k *Keeper) Open(ctx context.Context, f File) (opened func(), _ error) {
	ctx, cancel := context.WithTimeout(ctx, headPatience)
	defer cancel()
	end, err := k.turn(ctx, subject{f.Folder, f.ID})
	if err != nil {
		return nil, ErrNotShown
	}
	s := k.files.Standing(f)
	if k.isCurrent(f.Folder, s.Lock) {
		return end, nil
	}
	var reply *wire.LockReply
	if err = errNotSent; s.Known {
		reply, err = k.take(ctx, f, true)
	}
	if _, taken := errors.AsType[*TakenError](err); taken {
		end()
		return nil, err
	} else if err != nil {
		return func() { k.noteUnlocked(f, err); end() }, nil
	}
	if k.awaitHead(ctx, f.Folder, reply, false) != nil && k.servers.Offline() == nil {
		end()
		return nil, ErrNotShown
	}
	return end, nil
}

var (
	errNotSent = errors.New("the servers do not have it yet")
	errSilent  = errors.New("the servers have yet to answer")
)

// Opened hears of a listed file that has been opened for writing with no chance to wait.
func (k *Keeper) Opened(f File) { k.noteUnlocked(f, errSilent) }
