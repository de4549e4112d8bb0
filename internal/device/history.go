package device

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strings"
	"syscall"
	"time"

	"vouch/internal/device/files/status"
	"vouch/internal/device/rules/report"
	"vouch/internal/link"
	"vouch/internal/rewind"
	"vouch/internal/wire"
)

// location is a path, taken apart for the servers.
type location struct {
	folder     uint64
	folderName string
	rest       []byte
	learned    uint64 // How much of the folder's log this device has.
}

func (d *Device) locate(path string) (location, error) {
	name, rest, _ := strings.Cut(path, "/")
	if _, err := d.core.Inspect(name); errors.Is(err, syscall.EIO) { // The index was lost, and the folder is not back yet.
		return location{}, err
	}
	for _, folder := range d.core.Subscriptions() {
		if folder.Name == name {
			return location{folder.Folder, name, []byte(rest), folder.Cursor.GetSeq()}, nil
		}
	}
	if name == "" {
		return location{}, fmt.Errorf("name a folder or a file inside %s", d.mountDir)
	}
	return location{}, fmt.Errorf("this device has no folder named %q", name)
}

func (l location) pathOf(rest []byte) string {
	return strings.TrimSuffix(l.folderName+"/"+string(rest), "/")
}

// revisionOf finds a revision in the history of a path. A prefix of its id is enough.
func (d *Device) revisionOf(ctx context.Context, path, id string) (location, *wire.Revision, error) {
	at, err := d.locate(path)
	if err != nil {
		return at, nil, err
	}
	var found []*wire.Revision
	search := func(request *wire.HistoryRequest, named []byte) error {
		request.IdPrefix = strings.ToLower(id)
		return d.syncer.HistoryPages(ctx, request, func(page *wire.HistoryReply) {
			for i, r := range page.Revisions {
				if strings.HasPrefix(hex.EncodeToString(r.Id), request.IdPrefix) && (named == nil || bytes.Equal(page.Paths[i], named)) {
					found = append(found, r)
				}
			}
		})
	}
	request := &wire.HistoryRequest{Folder: at.folder, Path: at.rest}
	if info, err := d.core.Inspect(path); err == nil && len(at.rest) > 0 {
		request.File = info.File
	}
	// An earlier file of that name, since deleted or moved, shows only in its directory's log.
	if err = search(request, nil); len(found) == 0 && (err == nil || link.IsNotFound(err)) {
		err = search(&wire.HistoryRequest{Folder: at.folder, Path: at.rest[:max(0, bytes.LastIndexByte(at.rest, '/'))]}, at.rest)
	}
	if err != nil {
		return at, nil, fmt.Errorf("%s: %w", path, err)
	}
	switch {
	case len(found) == 0:
		return at, nil, fmt.Errorf("%s has no revision %q: `vouch log` lists those that are kept", path, id)
	case len(found) > 1:
		return at, nil, fmt.Errorf("%d revisions of %s start with %q: give more of the id", len(found), path, id)
	case found[0].Deleted:
		return at, nil, fmt.Errorf("revision %s is the deletion of %s: choose the one before it", id, path)
	case found[0].Kind == wire.Kind_DIRECTORY:
		return at, nil, fmt.Errorf("%s is a directory: use `vouch rewind`", path)
	}
	return at, found[0], nil
}

// Cat writes a revision's bytes, or a link's target, from the servers.
func (d *Device) Cat(ctx context.Context, path, id string, w io.Writer, progress report.Progress) error {
	at, revision, err := d.revisionOf(ctx, path, id)
	if err != nil {
		return err
	}
	if revision.Kind == wire.Kind_SYMLINK {
		_, err := w.Write(revision.Content.LinkTarget)
		return err
	}
	d.downloads.Fetched(at.folder, revision)
	return d.syncer.Download(ctx, at.folder, revision.Content, w, progress)
}

// Restore saves a revision's content as the file's newest, and returns once it can be read here.
func (d *Device) Restore(ctx context.Context, path, id string) error {
	return d.restore(ctx, report.Named{Path: path}, id)
}

// restore with tags undoes only the marked save that one of them names.
func (d *Device) restore(ctx context.Context, named report.Named, id string) error {
	path := named.Path
	at, revision, err := d.revisionOf(ctx, path, id)
	if err != nil {
		return err
	}
	if err := d.sendFirst(ctx, at); err != nil {
		return err
	}
	if err := d.checkUnlocked(path); err != nil {
		return err
	}
	switch info, _ := d.core.Inspect(path); {
	case info.Held:
		return fmt.Errorf("%s is held: run `vouch accept` or `vouch discard` on it first", path)
	case info.Shown == nil && d.core.Occupant(path).OnlyHere:
		return fmt.Errorf("%s is now an ignored file, and restoring would share its name: move it away first, or use `vouch cat`", path)
	case info.Shown.GetKind() == wire.Kind_DIRECTORY:
		return fmt.Errorf("%s is now a directory: move it away first, or use `vouch cat`", path)
	}
	newest, err := d.headAt(ctx, at, revision)
	if err == nil && named.If != nil {
		err = named.Check(status.DoubtTag(newest.File, newest.Content, newest.Doubt))
	}
	if err != nil {
		return err
	}
	// A fresh time makes build tools and backups notice the change.
	attributes := cmp.Or(revision.Attributes, &wire.Attributes{})
	attributes.MtimeNs = d.clock().UnixNano()
	op := &wire.Op{
		Id: make([]byte, wire.IDSize), Verb: wire.Op_WRITE, File: newest.File, Parent: newest.Id, Kind: revision.Kind,
		Place: newest.Place, Attributes: attributes, Content: revision.Content, Doubt: new(wire.Doubt),
	}
	ops := []*wire.Op{op}
	if rand.Read(op.Id); newest.Id == nil || newest.Kind != revision.Kind { // A file cannot become a link, so a new one takes the name.
		op.Verb, op.File, op.Parent = wire.Op_CREATE, binary.BigEndian.Uint64(op.Id)|2, nil
	}
	if op.Verb == wire.Op_CREATE && newest.Id != nil && !newest.Deleted {
		deletion := &wire.Op{Id: make([]byte, wire.IDSize), Verb: wire.Op_DELETE, File: newest.File, Parent: newest.Id, Kind: newest.Kind, Place: newest.Place}
		rand.Read(deletion.Id)
		ops = []*wire.Op{deletion, op}
	}
	report, err := d.Rewind(ctx, Plan{Folder: at.folder, Steps: rewind.Plan{{Ops: ops}}})
	if err == nil && len(report.Setbacks) > 0 {
		err = fmt.Errorf("%s %s", path, report.Setbacks[0].Why)
	}
	return err
}

// headAt returns the newest revision of the file that has a path, or had it until it was
// deleted. If the file has moved away it returns only the place, which an earlier revision gives.
func (d *Device) headAt(ctx context.Context, at location, earlier *wire.Revision) (*wire.Revision, error) {
	head := &wire.Revision{Place: earlier.Place}
	request := &wire.HistoryRequest{Folder: at.folder, Path: at.rest, Last: 1}
	err := d.syncer.HistoryPages(ctx, request, func(page *wire.HistoryReply) {
		last := len(page.Revisions) - 1
		if r := page.Revisions[last]; r.Kind != wire.Kind_DIRECTORY && bytes.Equal(page.Paths[last], at.rest) {
			head = r
		}
	})
	if link.IsNotFound(err) {
		err = nil
	}
	return head, err
}

// RewindRequest says which earlier state to bring back.
type RewindRequest struct {
	Path   string
	To     time.Time // Zero is the moment before Path was deleted.
	Device string    // If set, undo only what this device did.
}

// Plan is a page of a rewind that has been worked out but not made.
type Plan struct {
	Folder uint64
	Steps  rewind.Plan // Their paths start with the folder's name.
	Anew   bool        // As a rewind.Sink takes it.
	More   bool        // Another is to be made after it.
}

// PlanRewind works out a rewind, and changes nothing.
func (d *Device) PlanRewind(ctx context.Context, request RewindRequest, use func(Plan) error, progress report.Progress) error {
	at, err := d.locate(request.Path)
	if err != nil {
		return err
	}
	// This fails if the device is offline, where Wait would wait for ever.
	if _, err := d.syncer.Heads(ctx, &wire.HeadsRequest{Folders: []uint64{at.folder}}); err != nil {
		return err
	}
	if err := d.sendFirst(ctx, at); err != nil {
		return err
	}
	question := &wire.RewindRequest{Folder: at.folder, Path: at.rest, Device: request.Device, Asker: d.Name()}
	if !request.To.IsZero() {
		question.ToTimeNs = max(request.To.UnixNano(), 1)
	}
	empty := true
	err = rewind.Fetch(ctx, d.syncer.Rewind, question, func(page rewind.Plan, anew bool) error {
		for _, step := range page {
			step.Path, empty = []byte(at.pathOf(step.Path)), false
		}
		return use(Plan{Folder: at.folder, Steps: page, Anew: anew})
	}, progress)
	if _, absent := d.core.Inspect(request.Path); err == nil && empty && absent != nil {
		err = d.Log(ctx, LogRequest{Path: request.Path, Last: 1}, func([]Version) {}, nil) // A mistyped path must not pass for one with nothing to undo.
	}
	return err
}

// Rewind commits a page of a plan. With the last, it returns once their effect can be read here.
func (d *Device) Rewind(ctx context.Context, plan Plan) (rewind.Report, error) {
	report, err := plan.Steps.Apply(func(ops []*wire.Op) ([]*wire.Outcome, error) {
		d.core.ExpectRestore(plan.Folder, ops)
		return d.syncer.Recommit(ctx, plan.Folder, ops)
	})
	if err != nil || plan.More {
		return report, err
	}
	return report, d.waitIn(ctx, plan.Folder)
}

// sendFirst has this device's own changes to a path go ahead of a rewind or a restore, which they would otherwise race.
func (d *Device) sendFirst(ctx context.Context, at location) error {
	if err := d.waitIn(ctx, at.folder); err != nil {
		return err
	}
	if err := d.core.CheckNotDeferred(at.folder, at.pathOf(at.rest)); err != nil {
		return fmt.Errorf("%w\nThat change has to go first: see `vouch status`, or run this on another device", err)
	}
	return nil
}

func (d *Device) waitIn(ctx context.Context, folder uint64) error {
	return d.settled(ctx, func() error {
		return d.syncer.Wait(ctx, func(ctx context.Context) error { return d.core.WaitIn(ctx, folder) })
	})
}
