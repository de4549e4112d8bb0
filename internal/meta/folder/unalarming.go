package folder

import (
	"bytes"
	"time"

	"vouch/internal/brake"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// finishingTime is how long after making an entry a copier may still be giving it its mode and times.
const finishingTime = time.Hour

// WithoutFinishing returns a commit without the revisions that only finish new entries or are of outputs, and so are no part of a mass change.
func WithoutFinishing(r kv.Reader, commit *wire.FolderCommit) (_ *wire.FolderCommit, err error) {
	defer kv.Catch(&err)
	v, rest := view{r, commit.Folder}, &wire.FolderCommit{Folder: commit.Folder, VersionControl: commit.VersionControl}
	for _, revision := range commit.Revisions {
		if !v.finishes(revision) && (len(revision.Parent) == 0 || !v.entry(revision.Seq).Output) {
			rest.Revisions = append(rest.Revisions, revision)
		}
	}
	return rest, nil
}

// finishes reports a change only to the attributes of what its device has just saved, or only to a directory's time.
// tar also holds a link's place with an empty file that nobody may open.
func (v view) finishes(r *wire.Revision) bool {
	if len(r.Parent) == 0 || r.Origin != nil || !r.Deleted && bytes.Equal(r.ContentId, r.Id) {
		return false
	}
	entry := v.entry(r.Seq) // The news may be abridged.
	before := v.replacedBy(entry)
	if before == nil || before.Deleted || !before.Place.EqualVT(r.Place) {
		return false
	}
	isNew := before.Device == r.Device && time.Duration(r.TimeNs-before.TimeNs) <= finishingTime
	if r.Deleted {
		return isNew && before.Kind == wire.Kind_FILE && before.Content.GetSize() == 0 && before.Attributes.GetMode() == 0
	}
	retimed := &wire.Attributes{Mode: before.Attributes.GetMode(), Xattrs: before.Attributes.GetXattrs(), MtimeNs: entry.Revision.Attributes.GetMtimeNs()}
	return isNew || isDirectory(r) && retimed.EqualVT(entry.Revision.Attributes)
}

// ApprovedUntil returns when a device last sent changes that an administrator had approved, or zero.
func ApprovedUntil(r kv.Reader, folder uint64, device string) (timeNs int64, err error) {
	defer kv.Catch(&err)
	return approvedUntil(view{r, folder}.brake(device)), nil
}

func approvedUntil(b *wire.Brake) (timeNs int64) {
	if b.ByAdministrator && !brake.Stopped(b) {
		return b.StateNs
	}
	return b.ApprovedUntilNs
}
