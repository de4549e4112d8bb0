package folder

import (
	"encoding/binary"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// A page ends once it reaches either limit.
const (
	pageRevisions = 4096
	pageBytes     = 1 << 20
)

type page struct {
	revisions []*wire.Revision
	bytes     int
}

func (p *page) add(r *wire.Revision) {
	p.revisions = append(p.revisions, r)
	p.bytes += r.SizeVT()
}

func (p *page) full() bool { return len(p.revisions) >= pageRevisions || p.bytes >= pageBytes }

// Heads returns the end of each folder's log.
func Heads(r kv.Reader, request *wire.HeadsRequest) (_ *wire.HeadsReply, err error) {
	defer kv.Catch(&err)
	reply := &wire.HeadsReply{}
	// Every gateway asks for all its folders when a leader changes, and their news waits for the answer.
	keys := make([]kv.Key, len(request.Folders))
	for i, folder := range request.Folders {
		keys[i] = view{id: folder}.table(folderTag)
	}
	for i, value := range kv.GetAll(r, keys) {
		state := newFolderState()
		if value != nil {
			state = kv.Decode[wire.FolderState](keys[i], value)
		}
		reply.Heads = append(reply.Heads, state.Head)
		reply.NoteLocks(request.Folders[i], state.Locks.GetSummary())
	}
	return reply, nil
}

// continues reports whether a cursor is from this history, with the whole log
// after it still retained.
func (v view) continues(state *wire.FolderState, c *wire.Cursor) bool {
	switch seq := c.GetSeq(); {
	case seq < state.Expired.Seq || seq > state.Head.Seq:
		return false
	case seq == state.Expired.Seq:
		return c.Matches(&wire.Cursor{Seq: seq, Revision: state.Expired.Revision, TimeNs: state.ExpiredTimeNs})
	case seq == state.Head.Seq:
		return c.Matches(state.Head)
	default:
		return c.Matches(v.entry(seq).Revision.Cursor())
	}
}

// lacks reports a cursor that is from another history, as far as that can still be told.
func (v view) lacks(state *wire.FolderState, c *wire.Cursor) bool {
	return c.GetSeq() > state.Expired.Seq && !v.continues(state, c)
}

// Log returns the next whole commits after a cursor.
func Log(r kv.Reader, request *wire.LogRequest) (_ *wire.LogReply, err error) {
	defer kv.Catch(&err)
	v := view{r, request.Folder}
	state, last := v.state(), request.After.GetSeq()
	if !v.continues(state, request.After) || request.MaySkip && isMostlyDead(state, last) {
		return &wire.LogReply{NeedsSnapshot: true}, nil
	}
	var p page
	if last < state.Head.Seq {
		v.scanLog(last, func(entry *wire.LogEntry) bool {
			if last++; entry.Revision.Seq != last {
				kv.Fail("folder %x has lost revision %d", v.id, last)
			}
			p.add(entry.Revision)
			return entry.Continues || !p.full()
		})
	}
	return &wire.LogReply{Revisions: p.revisions, More: last < state.Head.Seq}, nil
}

// quicklyRead is how many revisions a device takes in about a second.
const quicklyRead = 20_000

// isMostlyDead reports that the log after a position is long, and over twice as long as a snapshot.
// A device's lookups wait while it takes one of those, so it is never asked to for a small gain.
func isMostlyDead(state *wire.FolderState, after uint64) bool {
	return state.Usage != nil && state.Usage.Uncounted == 0 && state.Head.Seq-after > quicklyRead+2*state.Usage.Files
}

// A snapshot's token ends in one of these, or has one pass for all.
const (
	onlyDirectories = "d"
	onlyOthers      = "f"
	// nodesPerPage bounds the work for a page, which may then be empty.
	nodesPerPage = 1 << 18
)

// Snapshot returns a page of the files that were alive when the first page was
// read. Retained history serves as the frozen copy, so commits go on meanwhile,
// nothing is held between pages, and any replica can continue another's.
// Directories come first, so that a device can place each file as it comes.
func Snapshot(r kv.Reader, request *wire.SnapshotRequest) (_ *wire.SnapshotReply, err error) {
	defer kv.Catch(&err)
	v := view{r, request.Folder}
	state := v.state()
	const tokenSize = 8 + 8 + wire.IDSize
	cursor, from, pass := state.Head, uint64(0), ""
	if shardState(r).Format >= formats.Departures { // Every server that has that format knows such tokens.
		pass = onlyDirectories
	}
	if token := request.Page; len(token) != 0 {
		if len(token) < tokenSize || len(token) > tokenSize+1 {
			return nil, rpc.Errorf(rpc.Invalid, "that is not a page of a snapshot")
		}
		from, pass = binary.BigEndian.Uint64(token), string(token[tokenSize:])
		cursor = &wire.Cursor{Seq: binary.BigEndian.Uint64(token[8:]), Revision: token[16:tokenSize]}
		if !v.continues(state, cursor) {
			return nil, rpc.Errorf(rpc.NotFound, "the snapshot's position is no longer retained: start again")
		}
	}
	reply := &wire.SnapshotReply{Cursor: cursor, Expired: &wire.Cursor{Seq: state.Expired.Seq, Revision: state.Expired.Revision, TimeNs: state.ExpiredTimeNs}}
	reply.Forks = forksOf(shardState(r), state)
	if len(request.Page) == 0 && state.Usage.GetPurges() > 0 {
		reply.Purges = v.purges()
	}
	if len(request.Page) == 0 {
		reply.Undoings, reply.Recalled = v.undoings(), state.Recalled
		reply.Files, reply.FileBytes = state.Usage.GetFiles(), state.Usage.GetFileBytes()
	}
	var p page
	nodes := 0
	visit := func(key, value []byte) bool {
		file := kv.LastNumber(key)
		if nodes++; p.full() || nodes > nodesPerPage || reply.Files > quicklyRead { // The first page of so many is empty, since most devices want no other.
			reply.NextPage = kv.Key(number(file)).Number(cursor.Seq).Raw(cursor.Revision).Raw([]byte(pass))
			return false
		}
		node := kv.Borrow[wire.TreeNode](key, value)
		if node.AliasOf != 0 || node.Deleted && node.Seq <= cursor.Seq || pass != "" && node.IsDirectory != (pass == onlyDirectories) {
			return true
		}
		if then := v.asOf(file, node, cursor.Seq); then != nil && !then.Deleted {
			p.add(then)
		}
		return true
	}
	if kv.Scan(v, v.nodeKey(from), v.table(nodeTag).End(), visit); reply.NextPage == nil && pass == onlyDirectories {
		pass = onlyOthers
		kv.Scan(v, v.nodeKey(0), v.table(nodeTag).End(), visit)
	}
	reply.Revisions = p.revisions
	return reply, nil
}

// asOf returns the revision that a file had at a retained position, or nil.
func (v view) asOf(file uint64, node *wire.TreeNode, seq uint64) *wire.Revision {
	if node.Seq <= seq {
		return v.entry(node.Seq).Revision
	}
	return v.lastInChain(file, seq)
}

// lastInChain returns the last replaced revision of a file up to a position, or nil.
func (v view) lastInChain(file, seq uint64) (r *wire.Revision) {
	kv.ScanBack(v, v.chainKey(file), v.chainKey(file).Number(seq+1), func(key, _ []byte) bool {
		r = v.entry(kv.LastNumber(key)).Revision
		return false
	})
	return r
}
