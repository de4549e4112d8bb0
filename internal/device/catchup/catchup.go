// Package catchup says when a device has caught up with the servers: for those who wait, and before it sends new files.
//
// It is a part of the core, as package tree describes.
package catchup

import (
	"context"
	"errors"

	"vouch/internal/device/backlog"
	"vouch/internal/device/deferral"
	"vouch/internal/device/errand"
	"vouch/internal/device/health"
	"vouch/internal/device/locks"
	"vouch/internal/device/mirror"
	"vouch/internal/device/outbox"
	"vouch/internal/device/rebuild"
	"vouch/internal/device/report"
	"vouch/internal/device/rounds"
	"vouch/internal/device/rulebook"
	"vouch/internal/device/space"
	"vouch/internal/device/stopped"
	"vouch/internal/device/supply"
	"vouch/internal/device/transfers"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Core is what this part needs of the device.
type Core interface {
	tree.Host
	Connected() bool
	// AwaitOps returns once the saves so far are queued or held. The core is not locked.
	AwaitOps(context.Context) error
	LastPosition() uint64
	HasOps(*tree.Folder) bool
	CountOps(f *tree.Folder, upTo uint64) int
	Deferral(*tree.Folder) *deferral.State
	WaitsForPerson(*tree.Folder) bool
	// IsHeld reports ops that are kept back until it is known what the servers have lost.
	IsHeld(*tree.Folder) bool
	// IsResending reports work from before a restore that may not be acknowledged again yet.
	IsResending(*tree.Folder) bool
	// SetBehind sets outbox.Queue.Behind.
	SetBehind(*tree.Folder, bool)
	WantSending()
}

// Config is what it is made of.
type Config struct {
	Core   Core
	Remote interface {
		Heads(context.Context, *wire.HeadsRequest) (*wire.HeadsReply, error)
	}
	Backlog   *backlog.Backlog
	Transfers *transfers.Set
	Health    *health.Record
	Errands   *errand.List
	Rebuilder *rebuild.Rebuilder
	Rounds    *rounds.Rounds
	Mirror    *mirror.Mirror
	Rules     *rulebook.Book
	Supply    *supply.Supply
	Space     *space.Keeper
	Locks     *locks.Guard
	Stopped   stopped.Commands
	OwnSaves  *outbox.Ages
	Device    string
}

// Waiter does both. The methods of Waits need the core unlocked, and the others need it locked.
type Waiter struct {
	Config
	heard map[*tree.Folder]bool   // Its ignore rules have been, since the last start, pause or outage.
	stops map[*tree.Folder]func() // For each hearRules that runs.
}

// New starts no work.
func New(cfg Config) *Waiter {
	return &Waiter{cfg, map[*tree.Folder]bool{}, map[*tree.Folder]func(){}}
}

// Waits are a Waiter's methods for commands.
type Waits interface {
	Wait(context.Context) error
	WaitIn(ctx context.Context, folder uint64) error
	WaitOrStop(context.Context) ([]report.Problem, error)
	AwaitShown(context.Context, *wire.AwaitRequest) (*wire.AwaitReply, error)
	AwaitHead(ctx context.Context, head *wire.AwaitRequest, whole bool) error
}

// ErrUnknownFolder is also for one that the device has left.
var ErrUnknownFolder = errors.New("this device has no such folder")
