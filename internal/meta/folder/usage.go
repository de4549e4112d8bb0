package folder

import (
	"encoding/binary"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// A folder's usage changes only where its blocks' counts pass zero, and where a file's
// newest revision is replaced, so it needs no lookup of its own. A counted block has its
// length beside its count, and is taken off by that length whatever a revision says.
//
// What earlier formats stored is counted afterwards, from the end of the log backwards, beside
// new commits. Nothing of a folder expires until that is done.

// keepUsage starts a folder's usage. Once begun it is kept by commands of any format.
func (s shard) keepUsage(state *wire.FolderState) *wire.FolderState {
	if s.format >= formats.Usage {
		state.Usage = usageIn(state)
	}
	return state
}

func usageIn(state *wire.FolderState) *wire.Usage {
	if state.Usage != nil {
		return state.Usage
	}
	return &wire.Usage{Uncounted: state.Head.Seq}
}

func isLivingFile(r *wire.Revision) bool { return r != nil && !r.Deleted && !isDirectory(r) }

// lengthIn returns the length of one of a content's blocks. Only the last can be short.
func lengthIn(c *wire.Content, hash wire.Hash) uint64 {
	if last := wire.BlockCount(c.Size) - 1; hash == c.BlockHash(last) {
		return uint64(c.BlockLength(last))
	}
	return wire.BlockSize
}

// retain counts a revision that replaces previous, which may be nil.
func (w *writer) retain(previous, next *wire.Revision) {
	usage, recalls := w.folder.Usage, w.op.GetMoved() && w.op.Verb != wire.Op_WRITE && w.op.Verb != wire.Op_CREATE
	for _, hash := range subtract(next.Content.GetHashes(), previous.GetContent().GetHashes()) {
		isOld := w.reference(hash, lengthIn(next.Content, hash), next.File) > 1
		recalls = recalls || isOld && (previous != nil || next.Origin != nil)
	}
	if recalls {
		w.noteRecall(next)
	}
	if usage == nil {
		return
	}
	if isLivingFile(previous) && previous.Seq > usage.Uncounted {
		usage.Files, usage.FileBytes = usage.Files-1, usage.FileBytes-previous.Content.GetSize()
	}
	if isLivingFile(next) {
		usage.Files, usage.FileBytes = usage.Files+1, usage.FileBytes+next.Content.GetSize()
	}
}

// count takes in as much of an earlier format's log as the budget allows, and reports whether that was all.
func (e *expiry) count(v view, usage *wire.Usage) (done bool) {
	for usage.GetUncounted() > 0 && e.budget > 0 {
		var revisions []*wire.Revision
		kv.ScanBack(v, v.table(logTag), v.logKey(usage.Uncounted+1), func(key, value []byte) bool {
			r := kv.Decode[wire.LogEntry](key, value).Revision
			revisions = append(revisions, r)
			e.budget -= 1 + wire.BlockCount(r.Content.GetSize())
			return e.budget > 0
		})
		usage.Uncounted = 0
		for _, r := range revisions {
			e.countRevision(v, usage, r)
			usage.Uncounted = r.Seq - 1
		}
	}
	return usage.GetUncounted() == 0
}

func (s shard) countRevision(v view, usage *wire.Usage, r *wire.Revision) {
	if _, node := v.node(r.File); isLivingFile(r) && node.GetSeq() == r.Seq {
		usage.Files, usage.FileBytes = usage.Files+1, usage.FileBytes+r.Content.GetSize()
	}
	for _, hash := range wire.SplitHashes(r.Content.GetHashes()) {
		if b := v.block(hash); b.length == 0 {
			b.length = lengthIn(r.Content, hash)
			usage.StoredBytes += b.length
			s.tx.Set(v.blockKey(hash), b.encode())
		}
	}
}

// Usage reports on the folders that a request names, or on all that the shard has heard of.
func Usage(r kv.Reader, request *wire.UsageRequest) (_ *wire.UsageReply, err error) {
	defer kv.Catch(&err)
	reply := &wire.UsageReply{}
	add := func(folder uint64, state *wire.FolderState) {
		usage := usageIn(state)
		reply.Folders = append(reply.Folders, &wire.FolderUsage{Folder: folder, Usage: usage})
		reply.StoredBytes += usage.StoredBytes
		reply.Counting = reply.Counting || usage.Uncounted > 0
		if usage.NearQuota() {
			reply.NearQuota++
		}
	}
	for _, folder := range request.Folders {
		add(folder, view{r, folder}.state())
	}
	if len(request.Folders) == 0 {
		kv.Scan(r, kv.Table(folderTag), kv.Table(folderTag).End(), func(key, value []byte) bool {
			add(binary.BigEndian.Uint64(key[1:]), kv.Decode[wire.FolderState](key, value))
			return true
		})
	}
	if request.Limit != 0 {
		reply.Folders = wire.Notable(reply.Folders, int(request.Limit))
	}
	return reply, nil
}
