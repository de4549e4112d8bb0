package syncer

import (
	"context"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/wire"
)

// Core is the part of a device that keeps its files.
type Core interface {
	Source
	Sink
}

// Source has the ops and bytes to send, as an outbox.Outbox gives them out.
type Source interface {
	// NextCommit waits for a commit, which FinishCommit must answer. A nil reply offers its ops again at once.
	NextCommit(context.Context) (*wire.CommitRequest, error)
	FinishCommit(*wire.CommitRequest, *wire.CommitReply)
	// NextUpload waits for blocks that go ahead of their commit.
	NextUpload(context.Context) (*outbox.Upload, error)
	// Uncommitted lists the blocks that have gone ahead, or are going.
	Uncommitted() []outbox.Uncommitted
	// Defer rests a folder until RetryDeferred.
	Defer(folder uint64, why *wire.Deferral)
	RetryDeferred()
}

// Sink takes in what the servers send. It asks Syncer.Block for the content that is not inline.
type Sink interface {
	SetFolders([]*wire.Grant)
	SetConnected(bool)
	Subscriptions() []entry.Subscription
	// Cursor takes a folder that has been among those.
	Cursor(folder uint64) *wire.Cursor
	// Learn applies an update. After an error the folder is followed again from its cursor.
	Learn(*wire.Update) error
	// LearnSnapshot replaces what is known of a folder. It calls pages until one has no NextPage.
	LearnSnapshot(folder uint64, pages func(page []byte) (*wire.SnapshotReply, error)) error
	// Prefetch hears of a block that a commit will probably name soon.
	Prefetch(*wire.Incoming)
}

// Reporter answers the servers' questions about a device's disk.
type Reporter interface {
	LocalBlock(folder uint64, hash wire.Hash) (_ []byte, held bool)
	Lag() *wire.Lag
	AwaitShown(context.Context, *wire.AwaitRequest) (*wire.AwaitReply, error)
	Incidents() []*wire.Incident
	ForgetIncidents([]*wire.Incident)
	NextChange() <-chan struct{}
}
