package folder

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/dustin/go-humanize"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// A quota bounds what commits add, exactly. Blocks that come ahead of a commit are admitted first, and
// count beside the stored ones until they are committed or forgotten. They never hold up a commit,
// so an abandoned upload cannot stop small saves. Whatever needs no new block always passes.
// Early blocks and pieces may be of no save in the end, so finished saves count only against each other, up to a second quota's worth.

// UploadPatience is how long an upload counts without a commit. Collection takes its blocks then.
const UploadPatience = time.Hour

func (v view) uploadKey(hash wire.Hash) kv.Key { return v.table(uploadTag).Raw(hash[:]) }

// upload returns nil for a block that is not counted as one.
func (v view) upload(usage *wire.Usage, hash wire.Hash) *wire.Upload {
	if usage.UploadBytes == 0 {
		return nil
	}
	return kv.Load[wire.Upload](v, v.uploadKey(hash))
}

// recount takes one record of an upload out of a usage, and puts another in. Either may be nil.
func recount(usage *wire.Usage, old, next *wire.Upload) {
	usage.UploadBytes += uint64(next.GetLength()) - uint64(old.GetLength())
	usage.SaveBytes += saveBytes(next) - saveBytes(old)
}

func saveBytes(upload *wire.Upload) uint64 {
	if upload.GetForSave() {
		return uint64(upload.Length)
	}
	return 0
}

func (w *writer) endUpload(usage *wire.Usage, hash wire.Hash) {
	if upload := w.upload(usage, hash); upload != nil {
		recount(usage, upload, nil)
		w.tx.Delete(w.uploadKey(hash))
	}
}

// A restore brings back history that was dropped since its backup. What was acknowledged in that room must fit again,
// so it may take a second quota. That is enough, since it once fitted in one. A save's uploads cannot be told from it, so they are left to their commit.

// withRoomAgain returns a usage whose quota is the one for work that is sent again.
func (v view) withRoomAgain(usage *wire.Usage) *wire.Usage {
	if shard := kv.Load[wire.ShardState](v, kv.Table(shardTag)); shard.GetFormat() < formats.RoomAgain || shard.Fork == 0 {
		return usage
	}
	doubled := usage.CloneVT()
	doubled.Quota += min(usage.Quota, math.MaxUint64-usage.Quota)
	return doubled
}

// overQuota looks at blocks only if the files' whole sizes would not fit, and then at those that the commit reads anyway.
func (v view) overQuota(usage *wire.Usage, ops []*wire.Op, offered forms) *wire.Deferral {
	sizes, needed := uint64(len(offered))*2*wire.BlockSize, uint64(0)
	for _, op := range ops {
		sizes += min(op.GetContent().GetSize(), wire.MaxFileSize)
	}
	if usage.GetQuota() == 0 || usage.StoredBytes+sizes <= usage.Quota {
		return nil
	}
	seen, isAgain := map[wire.Hash]bool{}, true
	for _, op := range ops {
		if len(op.GetContent().GetHashes()) == 0 || op.Check() != nil || v.memo(op.Id) != nil {
			continue
		}
		for _, hash := range subtract(op.Content.Hashes, v.head(op.File).GetContent().GetHashes()) {
			if bytes := v.newBytes(hash, lengthIn(op.Content, hash), offered[hash], seen); bytes > 0 {
				needed, isAgain = needed+bytes, isAgain && (op.First != nil || op.Lost != nil)
			}
		}
	}
	if deferral := fit(usage, 0, needed); deferral != nil && (!isAgain || fit(v.withRoomAgain(usage), 0, needed) != nil) {
		return deferral
	}
	return nil
}

// fit returns nil if needed bytes fit beside those stored and those uploading.
func fit(usage *wire.Usage, uploading, needed uint64) *wire.Deferral {
	if needed == 0 || usage.StoredBytes+uploading+needed <= usage.Quota {
		return nil
	}
	taken := humanize.IBytes(usage.StoredBytes) + " is stored, history included"
	if uploading > 0 {
		taken += ", and " + humanize.IBytes(uploading) + " is uploads that count until they are saved or an hour has passed"
	}
	return &wire.Deferral{Reason: wire.OverQuota, Message: fmt.Sprintf("%s more does not fit the folder's quota of %s: %s. %s",
		humanize.IBytes(needed), humanize.IBytes(usage.Quota), taken,
		"Ask an administrator to raise the quota, or to drop the folder's history once you have deleted what is not needed")}
}

// Admission is what a folder's quota says to some uploads.
type Admission struct {
	Unlimited bool
	Deferral  *wire.Deferral
	// New has each block that fits, and is not yet counted in full, or as a save's.
	New map[wire.Hash]*wire.Upload
}

// Admit changes nothing. If it finds New blocks, they are admitted only once the command has been applied.
func Admit(r kv.Reader, command *wire.UsageCommand) (_ Admission, err error) {
	defer kv.Catch(&err)
	v := view{r, command.Folder}
	return v.admission(usageIn(v.state()), command), nil
}

func (v view) admission(usage *wire.Usage, command *wire.UsageCommand) Admission {
	if usage.Quota == 0 {
		return Admission{Unlimited: true}
	}
	fresh, added := map[wire.Hash]*wire.Upload{}, &wire.Usage{}
	for i, hash := range wire.SplitHashes(command.Hashes) {
		if i >= len(command.Lengths) || v.references(hash) != 0 || v.layeredIn(usage, hash) != nil {
			continue
		}
		old := cmp.Or(fresh[hash], v.upload(usage, hash))
		next := &wire.Upload{Length: max(min(command.Lengths[i], wire.BlockSize), old.GetLength()), ForSave: command.ForSave || old.GetForSave()}
		if next.Length > old.GetLength() || saveBytes(next) > saveBytes(old) {
			fresh[hash] = next
			recount(added, old, next)
		}
	}
	switch deferral := fit(usage, usage.UploadBytes, added.UploadBytes); {
	case !command.ForSave && deferral == nil,
		command.ForSave && fitsAsSave(v.withRoomAgain(usage), added):
		return Admission{New: fresh}
	default: // A save whose blocks are all counted passes, and leaves it to its commit.
		return Admission{Deferral: deferral}
	}
}

func fitsAsSave(usage, added *wire.Usage) bool {
	return fit(usage, usage.SaveBytes, added.SaveBytes) == nil && fit(usage, usage.UploadBytes-min(usage.UploadBytes, usage.Quota), added.UploadBytes) == nil
}

func (s shard) changeUsage(command *wire.UsageCommand, nowNs int64) {
	v := view{s.tx, command.Folder}
	state := s.keepUsage(v.state())
	if state.Usage == nil {
		return
	}
	e := &expiry{shard: s, budget: expiryBudget}
	switch {
	case command.Quota != nil:
		if !s.isRepeat(v, command.Id) {
			state.Usage.Quota = *command.Quota
		}
	case command.Erased != 0 && s.format >= formats.Purges:
		state.Usage.Erased = max(state.Usage.Erased, min(command.Erased, state.Usage.Purges))
	case command.Count:
		s.More = !e.count(v, state.Usage)
	case command.DropThrough != 0:
		e.early = true
		s.More = !e.advance(v, state, func(entry *wire.LogEntry) bool { return entry.Revision.Seq <= command.DropThrough })
		e.release()
	case command.ForgetUploadsAfterNs != nil:
		s.forgetUploads(v, state.Usage, time.Unix(0, nowNs), time.Duration(*command.ForgetUploadsAfterNs))
	default:
		admission := v.admission(state.Usage, command)
		s.Deferral = admission.Deferral
		for _, hash := range wire.SplitHashes(command.Hashes) {
			if upload := admission.New[hash]; upload != nil {
				upload.TimeNs = nowNs
				recount(state.Usage, v.upload(state.Usage, hash), upload)
				kv.Save(s.tx, v.uploadKey(hash), upload)
			}
		}
	}
	kv.Save(s.tx, v.table(folderTag), state)
}

// forgetUploads counts age either way, so that a clock which was set back keeps none for ever.
func (s shard) forgetUploads(v view, usage *wire.Usage, now time.Time, age time.Duration) {
	var old []kv.Key
	kv.Scan(v, v.table(uploadTag), v.table(uploadTag).End(), func(key, value []byte) bool {
		if upload := kv.Decode[wire.Upload](key, value); now.Sub(time.Unix(0, upload.TimeNs)).Abs() >= age {
			recount(usage, upload, nil)
			old = append(old, kv.Key(nil).Raw(key))
		}
		s.More = len(old) == keysPerPage
		return !s.More
	})
	for _, key := range old {
		s.tx.Delete(key)
	}
}
