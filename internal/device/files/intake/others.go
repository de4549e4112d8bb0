package intake

import (
	"context"
	"os"
	"strings"
	"time"

	"vouch/internal/device/vfs"
)

// The core is not embedded, so that a new call cannot overtake the queue unnoticed.
var _ vfs.FileSystem = (*Intake)(nil)

// calmTime is how long an error may count against a later file. Only the core's memory has that, so no restart could judge the file.
const calmTime = 10 * time.Second

// NoteError dates an error no earlier than the files that were open then, which the core made late.
func (in *Intake) NoteError(p vfs.Process, read bool, ago time.Duration) {
	defer in.Exclude()()
	in.lock()
	in.calmAt = time.Now().Add(calmTime)
	in.leave()
	in.queue.mu.Lock()
	ago = min(ago, time.Since(in.queue.created))
	in.queue.mu.Unlock()
	in.core.NoteError(p, read, ago)
}

// AwaitWriters comes before each command, which may change anything.
func (in *Intake) AwaitWriters(ctx context.Context) error {
	if in.exclude(ctx)(); ctx.Err() != nil {
		return ctx.Err()
	}
	return in.core.AwaitWriters(ctx)
}

// OpenFile changes what counts against programs, which must be the same at a restart for all that is in the log.
func (in *Intake) OpenFile(p vfs.Process, node vfs.Node, flags int) (vfs.Handle, error) {
	defer in.Exclude()()
	if flags&(os.O_WRONLY|os.O_RDWR|os.O_TRUNC) != 0 {
		if err := in.mend(); err != nil {
			return 0, err
		}
	}
	return in.core.OpenFile(p, node, flags)
}

// Sync covers all that came before it, as a disk's journal does.
func (in *Intake) Sync(h vfs.Handle) error {
	if err := in.handOpen(h); err != nil {
		return err
	}
	return in.core.Sync(h)
}

// SyncWrite is likewise.
func (in *Intake) SyncWrite(h vfs.Handle) error {
	if err := in.handOpen(h); err != nil {
		return err
	}
	return in.core.SyncWrite(h)
}

func (in *Intake) handOpen(h vfs.Handle) error {
	_, err := in.open(h, func(*file) bool { return false })
	return err
}

// SyncDir cannot promise names that the core lacks.
func (in *Intake) SyncDir(directory vfs.Node) error {
	in.caughtUp()
	if err := in.mend(); err != nil {
		return err
	}
	return in.core.SyncDir(directory)
}

// Link may make a marker.
func (in *Intake) Link(p vfs.Process, node, directory vfs.Node, name string) (vfs.Attr, error) {
	defer in.Exclude()()
	if err := in.mend(); err != nil {
		return vfs.Attr{}, err
	}
	return in.core.Link(p, node, directory, name)
}

// Rename may too.
func (in *Intake) Rename(p vfs.Process, from vfs.Node, fromName string, to vfs.Node, toName string, mode vfs.RenameMode) error {
	defer in.Exclude()()
	if err := in.mend(); err != nil {
		return err
	}
	return in.core.Rename(p, from, fromName, to, toName, mode)
}

// GetXattr needs no node for a name that is never supported.
func (in *Intake) GetXattr(node vfs.Node, name string) ([]byte, error) {
	if !strings.HasPrefix(name, "user.") {
		return in.core.GetXattr(node, name)
	}
	return in.about(node).GetXattr(node, name)
}

// SetXattr is likewise.
func (in *Intake) SetXattr(node vfs.Node, name string, value []byte, mode vfs.XattrMode) error {
	if !strings.HasPrefix(name, "user.") {
		return in.core.SetXattr(node, name, value, mode)
	}
	return in.hand(node).SetXattr(node, name, value, mode)
}
