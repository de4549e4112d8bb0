package intake

import (
	"context"

	"vouch/internal/device/vfs"
	"vouch/internal/disk"
)

// These are the core's calls, each after as much of the queue as it needs.

func (in *Intake) Unlink(p vfs.Process, directory vfs.Node, name string) error {
	defer in.Exclude()()
	return in.core.Unlink(p, directory, name)
}

func (in *Intake) Rmdir(p vfs.Process, directory vfs.Node, name string) error {
	defer in.Exclude()()
	return in.core.Rmdir(p, directory, name)
}

func (in *Intake) HoldOpenDrafts() bool {
	defer in.Exclude()()
	return in.core.HoldOpenDrafts()
}

func (in *Intake) Revive(number, directory vfs.Node, name string, lookups uint64, isSame func(vfs.Attr, bool) bool) bool {
	defer in.Exclude()()
	return in.core.Revive(number, directory, name, lookups, isSame)
}

func (in *Intake) Reopen(number vfs.Handle, node vfs.Node, opener vfs.Process, flags int) error {
	defer in.Exclude()()
	return in.core.Reopen(number, node, opener, flags)
}

func (in *Intake) RemoveXattr(node vfs.Node, name string) error {
	return in.hand(node).RemoveXattr(node, name)
}

func (in *Intake) Allocate(ctx context.Context, p vfs.Process, h vfs.Handle, offset, length int64, keepSize, zero bool) error {
	return in.hand(vfs.Node(h)).Allocate(ctx, p, h, offset, length, keepSize, zero)
}

func (in *Intake) LineageOf(h vfs.Handle) (vfs.Lineage, error) {
	return in.hand(vfs.Node(h)).LineageOf(h)
}

func (in *Intake) Read(ctx context.Context, h vfs.Handle, data []byte, offset int64) (int, error) {
	return in.caughtUp().Read(ctx, h, data, offset)
}

func (in *Intake) ReadPages(ctx context.Context, h vfs.Handle, data []byte, offset int64) (int, error) {
	return in.caughtUp().ReadPages(ctx, h, data, offset)
}

func (in *Intake) NoteRead(p vfs.Process, h vfs.Handle, end int64) { in.caughtUp().NoteRead(p, h, end) }

func (in *Intake) ReadDir(directory vfs.Node, after uint64, lookup bool, add func(vfs.DirEntry) bool) error {
	return in.caughtUp().ReadDir(directory, after, lookup, add)
}

func (in *Intake) NoteListing(p vfs.Process, directory vfs.Node, err error) {
	in.caughtUp().NoteListing(p, directory, err)
}

func (in *Intake) NoteLookup(p vfs.Process, directory vfs.Node, name string) bool {
	return in.caughtUp().NoteLookup(p, directory, name)
}

func (in *Intake) NoteShownLock(p vfs.Process, node vfs.Node) { in.caughtUp().NoteShownLock(p, node) }

func (in *Intake) NodeAt(directory vfs.Node, name string) (vfs.Attr, bool) {
	return in.caughtUp().NodeAt(directory, name)
}

func (in *Intake) MayEndSave(h vfs.Handle) bool { return in.about(vfs.Node(h)).MayEndSave(h) }

func (in *Intake) Explain(at vfs.Node, refusal string) { in.about(at).Explain(at, refusal) }

func (in *Intake) AwaitNames(directory vfs.Node) { in.about(directory).AwaitNames(directory) }

func (in *Intake) Readlink(node vfs.Node) (string, error) { return in.about(node).Readlink(node) }

func (in *Intake) Seek(node vfs.Node, offset int64, hole bool) (int64, error) {
	return in.about(node).Seek(node, offset, hole)
}

func (in *Intake) ListXattr(node vfs.Node) ([]string, error) { return in.about(node).ListXattr(node) }

func (in *Intake) DirectoriesOf(node vfs.Node) []vfs.Node { return in.about(node).DirectoriesOf(node) }

func (in *Intake) WayTo(node vfs.Node) ([]string, uint64) { return in.about(node).WayTo(node) }

func (in *Intake) NameOf(node vfs.Node) (vfs.Node, string) { return in.about(node).NameOf(node) }

func (in *Intake) AllowReopening(node vfs.Node) { in.about(node).AllowReopening(node) }

func (in *Intake) Space() (disk.Space, error) { return in.core.Space() }

func (in *Intake) KnowsOtherLineage(rebuilt vfs.Lineage) bool {
	return in.core.KnowsOtherLineage(rebuilt)
}
