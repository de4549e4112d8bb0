// Package heldreport tells the administrators which files a device holds, and carries out their orders about them.
package heldreport

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"vouch/internal/clock"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	lookEvery = time.Second
	// restFactor keeps listing very many files to a small share of the device's time.
	restFactor = 100
	// repeatAfter mends what a late copy of an earlier list has replaced, and reaches servers that have since been upgraded.
	repeatAfter = time.Minute
	// bytesPerSecond paces news of a list that is an alarm already, since each is a command that carries all of it.
	bytesPerSecond = 2 << 10
	longestText    = 400 // Characters.
)

// Files is where they are held.
type Files interface {
	Held() *wire.HeldFiles
	NextChange() <-chan struct{}
	DecideHeld(*wire.HeldFile) error
	Unsent(ctx context.Context, path string) (int, error)
}

// Servers is whom they are told to.
type Servers interface {
	TellHeld(context.Context, *wire.HeldFiles) (*wire.AcceptOrder, error)
	// AccessChanges grows with each connection, and each decision of an administrator on the device.
	AccessChanges() uint64
}

// Teller is safe for concurrent use.
type Teller struct {
	files   Files
	servers Servers
	log     *slog.Logger
	turn    *semaphore.Weighted // Guards the rest.

	told    *wire.HeldFiles
	changes uint64    // Of access, before that.
	repeat  time.Time // Zero once an empty list has been repeated.
	rested  time.Time
	asked   bool                      // For the orders from before the client started.
	tried   map[uint64]*wire.HeldFile // By version.
	left    int                       // Unsent changes that stay behind as the client stops.
}

// New returns a Teller that has told nothing.
func New(files Files, servers Servers, log *slog.Logger) *Teller {
	return &Teller{files: files, servers: servers, log: log, turn: semaphore.NewWeighted(1), tried: map[uint64]*wire.HeldFile{}}
}

// Run tells of each change until ctx ends.
func (t *Teller) Run(ctx context.Context) {
	for listing := time.Duration(0); clock.Sleep(ctx, max(lookEvery, restFactor*listing)); {
		changed := t.files.NextChange()
		if listing = t.tell(ctx, true); t.hasNothingToTell(ctx) {
			clock.Doze(ctx, changed)
		}
	}
}

// hasNothingToTell holds once the servers know that no file is held, so that they can have no order either.
func (t *Teller) hasNothingToTell(ctx context.Context) bool {
	if t.turn.Acquire(ctx, 1) != nil {
		return false
	}
	defer t.turn.Release(1)
	return t.told != nil && t.told.Count == 0 && t.repeat.IsZero()
}

// Tell brings the servers up to date, if they can be reached.
func (t *Teller) Tell(ctx context.Context) { t.tell(ctx, false) }

// Leave adds unsent changes to what is told from now on, for a machine that may never return. Run has ended.
func (t *Teller) Leave(unsent int) { t.left = unsent }

// tell returns how long a list took to make, if that was long.
func (t *Teller) tell(ctx context.Context, paced bool) (listing time.Duration) {
	if t.turn.Acquire(ctx, 1) != nil {
		return 0
	}
	defer t.turn.Release(1)
	began, changes := time.Now(), t.servers.AccessChanges()
	// Only the servers remember that a file was accepted. A list that lacked it would say that it had arrived.
	if t.asked = t.asked || t.exchange(ctx, &wire.HeldFiles{Asking: true}); !t.asked {
		return 0
	}
	list := t.list(ctx)
	if list.Count > wire.MaxHeldFiles {
		listing = time.Since(began)
	}
	same := t.told != nil && list.EqualVT(t.told)
	if same && changes == t.changes && (t.repeat.IsZero() || began.Before(t.repeat)) {
		return listing
	} else if paced && began.Before(t.rested) && changes == t.changes && list.Count > 0 && len(t.tried) == 0 {
		return listing
	}
	t.rested = began.Add(time.Duration(list.SizeVT()) * time.Second / bytesPerSecond)
	unsettled := list.Count > 0 || t.told.GetCount() > 0 || began.Before(t.repeat)
	if t.told, t.repeat = nil, (time.Time{}); unsettled {
		t.repeat = began.Add(repeatAfter)
	}
	if t.exchange(ctx, list) {
		t.told, t.changes = list, changes
	}
	return listing
}

// exchange sends a list, and carries out the orders that come back.
func (t *Teller) exchange(ctx context.Context, list *wire.HeldFiles) (answered bool) {
	order, err := t.servers.TellHeld(ctx, list)
	for _, file := range order.GetFiles() {
		if t.tried[file.Version].GetOrder() == file.Order {
			continue
		}
		err := t.files.DecideHeld(file)
		if t.tried[file.Version] = file; err != nil {
			file.Failure = brief(err.Error())
		}
		t.log.Warn("an administrator has decided on a held file", "order", file.Verb(), "path", string(file.Path), "error", err)
	}
	return err == nil || rpc.CodeOf(err) == rpc.Invalid // The same list would be refused again.
}

// list keeps an accepted file until the servers have it, since its machine may go once nothing is listed.
func (t *Teller) list(ctx context.Context) *wire.HeldFiles {
	list, tried := t.files.Held(), map[uint64]*wire.HeldFile{}
	for _, file := range list.Files {
		file.Reason = brief(file.Reason)
		if try := t.tried[file.Version]; try != nil {
			file.Order, file.Failure, tried[file.Version] = try.Order, try.Failure, try
		}
	}
	for _, version := range slices.Sorted(maps.Keys(t.tried)) {
		try := t.tried[version]
		if tried[version] != nil || try.Quarantine {
			continue
		}
		if unsent, _ := t.files.Unsent(ctx, string(try.Path)); unsent > 0 || ctx.Err() != nil {
			sending := &wire.HeldFile{Path: try.Path, Reason: try.Reason, Size: try.Size, Version: version}
			list.Count, list.Files, tried[version] = list.Count+1, slices.Insert(list.Files, 0, sending), try
		}
	}
	if t.left > 0 {
		left := &wire.HeldFile{Path: []byte("."), Reason: fmt.Sprintf("its client stopped with unsent changes, %d in all. Start it again to send them", t.left)}
		list.Count, list.Files = list.Count+1, slices.Insert(list.Files, 0, left)
	}
	for t.tried = tried; len(list.Files) > wire.MaxHeldFiles || list.SizeVT() > wire.MaxHeldBytes; {
		list.Files = list.Files[:len(list.Files)-1]
	}
	return list
}

func brief(text string) string {
	return strings.ToValidUTF8(fmt.Sprintf("%.*s", longestText, text), "?")
}
