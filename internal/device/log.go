package device

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"vouch/internal/device/rules/report"
	"vouch/internal/doubt"
	"vouch/internal/link"
	"vouch/internal/wire"
)

// Version is one line of a log.
type Version struct {
	Revision  string    `json:"revision"`
	Parent    string    `json:"parent"`
	Device    string    `json:"device"`
	User      string    `json:"user"`
	Size      uint64    `json:"size"`
	Time      time.Time `json:"time"` // When it was saved.
	Committed time.Time `json:"committed"`
	Path      string    `json:"path"`
	Change    string    `json:"change"` // created, edited, moved, attributes, deleted, restored, or just changed.
	Deleted   bool      `json:"deleted"`
	Coming    bool      `json:"coming"`  // Saved elsewhere, and not shown here yet.
	Resumed   bool      `json:"resumed"` // An unfinished write that its program came back and appended to.
	Doubt     string    `json:"doubt"`   // Why its content may be wrong, if it is marked.
}

// LogRequest asks for the revisions of a file, or of everything in a directory.
type LogRequest struct {
	Path string
	Last int // If above zero, only this many of the newest.
}

// Log offers revisions, oldest first, a page at a time.
func (d *Device) Log(ctx context.Context, request LogRequest, use func([]Version), progress report.Progress) error {
	at, err := d.locate(request.Path)
	if err != nil {
		return err
	}
	question := &wire.HistoryRequest{Folder: at.folder, Path: at.rest, OnlySizes: true}
	info, inspectErr := d.core.Inspect(request.Path)
	if request.Last > 0 { // The one before says what the first changed.
		question.Last = uint32(min(request.Last, math.MaxInt32)) + 1
	}
	if len(at.rest) > 0 && inspectErr == nil && info.Shown.GetKind() != wire.Kind_DIRECTORY {
		question.File = info.File
	}
	log := logBuilder{at: at, info: info, latest: map[uint64]standing{}}
	err = d.syncer.HistoryPages(ctx, question, func(page *wire.HistoryReply) {
		if log.add(page); request.Last > 0 {
			log.versions = log.versions[max(0, len(log.versions)-request.Last):]
		} else {
			use(log.versions)
			log.versions = log.versions[:0]
		}
		if seq := page.Revisions[len(page.Revisions)-1].Seq; progress != nil {
			progress(int64(seq), int64(max(seq, at.learned)))
		}
	})
	switch {
	case link.IsNotFound(err) && inspectErr == nil:
		return nil // It is here, but has not been sent.
	case err != nil:
		return fmt.Errorf("%s: %w", request.Path, err)
	case len(log.versions) > 0:
		use(log.versions)
	}
	return nil
}

// occupant asks the servers whose content a path shows, since the index does not keep that.
func (d *Device) occupant(ctx context.Context, path string) report.Occupant {
	o := d.core.Occupant(path)
	if info, _ := d.core.Inspect(path); o.Author != "" && info.Shown != nil && d.core.Connected() {
		find := func(id []byte) (revision *wire.Revision) {
			if reply, _ := d.syncer.History(ctx, &wire.HistoryRequest{Folder: info.Folder, Revision: id}); len(reply.GetRevisions()) == 1 {
				revision = reply.Revisions[0]
			}
			return revision
		}
		wrote := find(info.Shown.Id)
		if len(wrote.GetContentId()) > 0 && !wrote.WroteContent() {
			wrote = find(wrote.ContentId)
		}
		if wrote != nil {
			o.Author, o.Time = wire.Author(wrote.User, wrote.Device), time.Unix(0, wrote.TimeNs)
		}
		if wrote.GetFirst() != nil { // Sending it again after a restore was no new save.
			o.Time = time.Unix(0, wrote.SaveTimeNs())
		}
	}
	return o
}

type logBuilder struct {
	at        location
	info      report.FileInfo
	latest    map[uint64]standing // By file.
	pastShown bool
	versions  []Version
}

// standing is enough of a revision to say what the next one changed.
type standing struct {
	content, name uint64 // Hashed, so that a million of them are cheap to keep.
	directory     uint64
	deleted       bool
}

func standingOf(r *wire.Revision) standing {
	return standing{xxh3.Hash(r.ContentId), xxh3.Hash(r.Place.Name), r.Place.Directory, r.Deleted}
}

func (b *logBuilder) add(page *wire.HistoryReply) {
	for i, r := range page.Revisions {
		path := b.at.rest
		if i < len(page.Paths) {
			path = page.Paths[i]
		}
		size := r.Content.GetSize()
		if i < len(page.Sizes) {
			size = page.Sizes[i]
		}
		b.versions = append(b.versions, Version{
			Revision: hex.EncodeToString(r.Id), Parent: hex.EncodeToString(r.Parent), Device: r.Device, User: r.User,
			Size: size, Time: time.Unix(0, r.SaveTimeNs()), Committed: time.Unix(0, r.TimeNs), Path: b.at.pathOf(path),
			Change: changeOf(b.latest[r.File], r), Deleted: r.Deleted, Resumed: r.Resumed, Doubt: doubt.Of(r),
			Coming: b.info.Coming != nil && r.File == b.info.File && (b.pastShown || r.Seq >= b.info.Coming.Seq),
		})
		b.latest[r.File], b.pastShown = standingOf(r), b.pastShown || bytes.Equal(r.Id, b.info.Shown.GetId())
	}
}

// changeOf names what a revision did. before is zero if the last one is not in the log.
func changeOf(before standing, r *wire.Revision) string {
	switch now := standingOf(r); {
	case r.Deleted:
		return "deleted"
	case len(r.Parent) == 0:
		return "created"
	case before.deleted:
		return "restored"
	case before == standing{} && !r.WroteContent():
		return "changed"
	case before.content != now.content:
		return "edited"
	case before != now:
		return "moved"
	default:
		return "attributes"
	}
}
