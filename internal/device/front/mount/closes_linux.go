package mount

import (
	"context"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// close returns before its RELEASE is served, and the kernel may hold that back.
// This is how requests and commands wait for the saves that were closed before them.

// crowd is how many RELEASEs and transfers, unanswered or read without the queue emptying,
// mean that the kernel may be holding more back: past maxBackground, other requests overtake them.
const crowd = maxBackground / 4

// subjectOf returns the file that a request concerns, unless it goes by name.
func subjectOf(header *fuse.InHeader) uint64 {
	if header.Opcode == opOpen || header.Opcode == opSetattr {
		return header.NodeId
	}
	return anyNode
}

// holdingSaves lists the transfers that may be holding back the end of a node's save.
func (l *loop) holdingSaves(node uint64) []*transfer {
	return slices.DeleteFunc(l.transfers.of(node), func(t *transfer) bool { return !l.adapter.core.MayEndSave(t.handle) })
}

// endTransfer follows its answer, which has queued any RELEASE that it held back.
func (l *loop) endTransfer(t *transfer) {
	if !l.adapter.core.MayEndSave(t.handle) {
		l.transfers.end(t)
		return
	}
	l.workers.Go(func() {
		_ = l.awaitReleases(context.Background())
		l.transfers.end(t)
	})
}

func (l *loop) noteAnswered() {
	if l.unanswered.Add(-1) == crowd-1 {
		l.ring() // The reader may have barriers to pass now.
	}
}

// count keeps a queue that never empties from starving a barrier. The kernel
// adds a held-back RELEASE for each one answered, so they far outrun the rest.
func (l *loop) count(header *fuse.InHeader) {
	if header.Opcode == opRelease {
		return
	}
	if l.reads++; l.reads%(4*maxBackground) == 0 {
		l.passBarriers(l.overdue)
		l.overdue = len(l.barriers)
	}
}

func (l *loop) passBarriers(count int) {
	for range count {
		<-l.barriers <- l.released
	}
}

// awaitCloses returns once every save that was closed before the call has ended.
func (l *loop) awaitCloses(ctx context.Context) error {
	if err := l.awaitReleases(ctx); err != nil { // By then their transfers have been read too.
		return err
	}
	return l.awaitReleasesAfter(ctx, l.holdingSaves(anyNode))
}

func (l *loop) awaitReleasesAfter(ctx context.Context, holding []*transfer) error {
	for _, t := range holding {
		select {
		case <-t.done:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return l.awaitReleases(ctx)
}

// awaitReleases returns once every RELEASE queued before the call is done.
func (l *loop) awaitReleases(ctx context.Context) error {
	barrier := make(chan (<-chan struct{}), 1)
	enqueue := l.barriers
	var released <-chan struct{}
	for {
		select {
		case enqueue <- barrier:
			enqueue = nil
			l.ring()
		case released = <-barrier:
		case <-released:
			return nil
		case <-l.ended:
			return errUnmounted
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
