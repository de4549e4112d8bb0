package save

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"time"

	"vouch/internal/doubt"
	"vouch/internal/rewind"
	"vouch/internal/rpc"
	"vouch/internal/web/download"
	"vouch/internal/web/scope"
	"vouch/internal/wire"
)

// patience bounds one step, which a gateway's client would otherwise retry for ever.
const patience = 45 * time.Second

// Gateway is a browser's connection.
type Gateway interface {
	Put(context.Context, *wire.PutBlockRequest) error
	Keep(context.Context, *wire.KeepRequest) error
	SendCommit(context.Context, *wire.CommitRequest) (*wire.CommitReply, error)
	Locks(context.Context, *wire.LocksRequest) (*wire.LocksReply, error)
}

// Writer is one browser in one folder.
type Writer struct {
	scope.Folder
	Device  *wire.Device
	Gateway Gateway
	Blocks  download.Blocks
}

func refusal(format string, args ...any) error { return rpc.Errorf(rpc.Exists, format, args...) }

func (w Writer) commit(ctx context.Context, request *wire.CommitRequest) ([]*wire.Outcome, error) {
	request.Folder, request.Restored = w.FolderID(), &w.Grant.Restored
	allowed := patience
	for _, op := range request.Ops {
		allowed += time.Duration(wire.BlockCount(op.Content.GetSize())) * 2 * time.Millisecond
	}
	ctx, cancel := context.WithTimeout(ctx, allowed)
	defer cancel()
	reply, err := w.Gateway.SendCommit(ctx, request)
	if err == nil && len(reply.Outcomes) == 0 {
		return nil, fmt.Errorf("the servers cannot find %d blocks of the content", len(reply.Missing)/wire.HashSize)
	}
	return reply.GetOutcomes(), err
}

// recommit is for ops whose content the folder retains.
func (w Writer) recommit(ctx context.Context, ops []*wire.Op) ([]*wire.Outcome, error) {
	request := &wire.CommitRequest{Ops: ops}
	for _, op := range ops {
		request.Inherited = append(request.Inherited, op.Content.GetHashes()...)
	}
	return w.commit(ctx, request)
}

// apply fails unless each op does what was asked.
func (w Writer) apply(ctx context.Context, ops ...*wire.Op) error {
	outcomes, err := w.recommit(ctx, ops)
	for _, outcome := range outcomes {
		switch outcome.Result {
		case wire.Outcome_CONFLICT_COPY:
			return refusal("that made a conflict copy, because %s", whyCopied(outcome))
		case wire.Outcome_DROPPED, wire.Outcome_REFUSED:
			return refusal("that was not done, because %s", outcome.Reason)
		default:
		}
	}
	return err
}

func whyCopied(outcome *wire.Outcome) string {
	return cmp.Or(outcome.Reason, "the file had changed since you saw it")
}

// lockOn names the holder of another device's lock on a name, if there is one.
func (w Writer) lockOn(ctx context.Context, place *wire.Place) (holder string, _ error) {
	reply, err := w.Gateway.Locks(ctx, &wire.LocksRequest{Folder: w.FolderID()})
	for _, lock := range reply.GetLocks() {
		if lock.Device != w.Device.Name && lock.Place.EqualVT(place) {
			return wire.Author(lock.User, lock.Device), nil
		}
	}
	return "", err
}

// checkUnlocked refuses a new name at which the shard would make a conflict copy.
func (w Writer) checkUnlocked(ctx context.Context, place *wire.Place) error {
	holder, err := w.lockOn(ctx, place)
	if holder != "" {
		return refusal("the name %q%s%s", place.Name, wire.LockedBy, holder)
	}
	return err
}

// Restore saves an old revision's content on top of the one that was shown as the newest.
func (w Writer) Restore(ctx context.Context, shown, old *wire.Revision) error {
	if old.Deleted || old.Kind != shown.Kind {
		return refusal("that revision has nothing to put in this file")
	}
	op := write(shown, old.Content, old.Attributes, time.Now().UnixNano()) // A fresh time makes build tools notice.
	op.Doubt = new(wire.Doubt)
	return w.apply(ctx, op)
}

// Accept settles a mark of doubt.
func (w Writer) Accept(ctx context.Context, shown *wire.Revision) error {
	op := change(wire.Op_SET_ATTRIBUTES, shown)
	op.Doubt = new(wire.Doubt)
	return w.apply(ctx, op)
}

// Delete removes a file or an empty directory.
func (w Writer) Delete(ctx context.Context, shown *wire.Revision) error {
	return w.apply(ctx, change(wire.Op_DELETE, shown))
}

// KeepCopy gives the original a conflict copy's content, and only then deletes the copy.
func (w Writer) KeepCopy(ctx context.Context, copied, original *wire.Revision) error {
	if copied.Kind != original.Kind || copied.ConflictOf != original.File {
		return refusal("those are not two sides of one file")
	}
	op := write(original, copied.Content, copied.Attributes, time.Now().UnixNano())
	op.Doubt = cmp.Or(doubt.OfContent(copied.Doubt), new(wire.Doubt))
	if err := w.apply(ctx, op); err != nil {
		return err
	}
	return w.Delete(ctx, copied)
}

// Rename gives a file another name in its directory. That also keeps a conflict copy for good.
func (w Writer) Rename(ctx context.Context, shown *wire.Revision, name []byte, insisted bool) error {
	now, err := w.Browse(ctx, &wire.BrowseRequest{File: shown.File})
	if err != nil {
		return err
	}
	op := change(wire.Op_MOVE, now.Found.Revision)
	op.Place = &wire.Place{Directory: op.Place.Directory, Name: name}
	directory := now.Found.Path[:bytes.LastIndexByte(now.Found.Path, '/')+1]
	return w.place(ctx, op, directory, insisted)
}

// MakeDirectory adds an empty one.
func (w Writer) MakeDirectory(ctx context.Context, parent, name []byte, insisted bool) error {
	reply, err := w.Browse(ctx, &wire.BrowseRequest{Path: parent})
	if err != nil {
		return err
	}
	op := creation(wire.Kind_DIRECTORY, reply.Found.Revision.File, name, 0o755, time.Now().UnixNano())
	return w.place(ctx, op, reply.Found.Path, insisted)
}

// place applies an op that needs a free name in the directory with that path.
func (w Writer) place(ctx context.Context, op *wire.Op, directory []byte, insisted bool) error {
	if err := wire.CheckName(op.Place.Name); err != nil {
		return rpc.Errorf(rpc.Invalid, "%v", err)
	} else if op.Place.Directory == wire.RootDirectory && string(op.Place.Name) == wire.PastName {
		return errPast
	}
	switch _, err := w.Browse(ctx, &wire.BrowseRequest{File: op.Place.Directory, Path: op.Place.Name}); rpc.CodeOf(err) {
	case rpc.OK:
		return refusal("the name %q is taken", op.Place.Name)
	case rpc.NotFound:
	default:
		return err
	}
	if err := w.checkUnlocked(ctx, op.Place); err != nil {
		return err
	} else if !insisted {
		if err := w.question(ctx, []byte(path.Join(string(directory), string(op.Place.Name))), op.Kind == wire.Kind_DIRECTORY); err != nil {
			return err
		}
	}
	return w.apply(ctx, op)
}

// Undelete brings back a file or a tree, as it was just before it was deleted.
func (w Writer) Undelete(ctx context.Context, path []byte) error {
	plan, err := w.PlanUndeletion(ctx, path, w.Device.Name)
	if err != nil {
		return err
	}
	ctx = context.WithoutCancel(ctx) // Closing the tab must not leave half a tree.
	report, err := plan.Apply(func(page rewind.Plan, _ bool) (rewind.Report, error) {
		return page.Apply(func(ops []*wire.Op) ([]*wire.Outcome, error) { return w.recommit(ctx, ops) })
	}, nil)
	var left []string
	for _, step := range plan.Left {
		left = append(left, fmt.Sprintf("%q: %s", step.Path, step.Left))
	}
	for _, setback := range report.Setbacks {
		left = append(left, fmt.Sprintf("%q %s", setback.Path, setback.Why))
	}
	if err == nil && len(left) > 0 {
		return refusal("%d changes were made, but %d files are not as they were, such as %s", report.Made, len(left), slices.Min(left))
	}
	return err
}
