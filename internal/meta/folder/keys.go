// Package folder is a shard's state machine: the folders' trees and logs, and
// which blocks they retain. It is deterministic, and reads no clock or disk of
// its own. model.proto says what each op means.
//
// A shard's keys, with their values:
//
//	S                          ShardState
//	F folder                   FolderState
//	l folder seq               LogEntry: the only copy of a revision
//	f folder file              TreeNode
//	n folder dir name          the living file with that name
//	t folder dir name 0 file   a file that lies deleted there
//	e folder dir name 0 seq    a file that left the name after that revision
//	h folder file seq          a replaced revision that is still retained
//	c folder file copy         a conflict copy of the file
//	m folder file              a living file whose newest revision is doubted
//	N folder                   how much of the log has been searched for those of earlier formats
//	x folder name              Label
//	y folder seq name          a label at that position
//	k folder seq               the revision that this one replaced, which expiry has left to a label
//	o folder id                Memo, for an op or a revision
//	b folder hash              how many runs of retained revisions name the block, its length, and its location in the vault
//	j folder hash              Layered: a block that is retained as others
//	u folder hash              Upload: a block admitted ahead of its commit
//	K folder device            Brake
//	B folder device            a device that is stopped
//	D folder device            Brake, as it stopped: what got through has not been dealt with
//	T folder device            Ticket
//	P folder file              Purge
//	U folder time seq          Undoing
//	L folder dir name          Lock
//	M folder dir name          LockMove: where a lock that has left the name is now
//	H folder device            LockHolder
//	a user 0 time folder seq   a person's revision
//	g user 0 time folder n     Downloads
//	q period folder [id]       a log, a memo or a g key that expiry has to visit
//	d time                     a period known to have begun before that time, and the running clock then
//	r position                 blocks whose last reference expired
//	V …                        the vault's rows, as package catalog lists them
package folder

import (
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

func readable(format uint32) bool { return format >= 1 && format <= formats.Shard }

const (
	shardTag     = 'S'
	folderTag    = 'F'
	logTag       = 'l'
	nodeTag      = 'f'
	nameTag      = 'n'
	graveTag     = 't'
	departureTag = 'e'
	chainTag     = 'h'
	copyTag      = 'c'
	doubtedTag   = 'm'
	searchedTag  = 'N'
	labelTag     = 'x'
	labelledTag  = 'y'
	keptTag      = 'k'
	memoTag      = 'o'
	blockTag     = 'b'
	layeredTag   = 'j'
	uploadTag    = 'u'
	brakeTag     = 'K'
	stopTag      = 'B'
	damageTag    = 'D'
	ticketTag    = 'T'
	purgeTag     = 'P'
	undoingTag   = 'U'
	lockTag      = 'L'
	trailTag     = 'M'
	holderTag    = 'H'
	authorTag    = 'a'
	downloadTag  = 'g'
	queueTag     = 'q'
	dateTag      = 'd'
	releasedTag  = 'r'
)

// present is the value of a key that only has to exist.
var present = []byte{1}

func number(n uint64) []byte { return kv.Key(nil).Number(n) }

// view reads one folder.
type view struct {
	kv.Reader
	id uint64
}

func (v view) table(tag byte) kv.Key      { return kv.Table(tag).Number(v.id) }
func (v view) logKey(seq uint64) kv.Key   { return v.table(logTag).Number(seq) }
func (v view) nodeKey(file uint64) kv.Key { return v.table(nodeTag).Number(file) }
func (v view) memoKey(id []byte) kv.Key   { return v.table(memoTag).Raw(id) }
func (v view) blockKey(hash wire.Hash) kv.Key {
	return v.table(blockTag).Raw(hash[:])
}
func (v view) chainKey(file uint64) kv.Key      { return v.table(chainTag).Number(file) }
func (v view) copiesKey(file uint64) kv.Key     { return v.table(copyTag).Number(file) }
func (v view) namesKey(directory uint64) kv.Key { return v.table(nameTag).Number(directory) }
func (v view) nameKey(p *wire.Place) kv.Key     { return v.namesKey(p.Directory).Raw(p.Name) }
func (v view) gravesKey(p *wire.Place) kv.Key {
	return v.table(graveTag).Number(p.Directory).Name(string(p.Name))
}

func (v view) state() *wire.FolderState {
	if state := kv.Load[wire.FolderState](v, v.table(folderTag)); state != nil {
		return state
	}
	return newFolderState()
}

func newFolderState() *wire.FolderState {
	return &wire.FolderState{Head: &wire.Cursor{}, Expired: &wire.Cursor{}}
}

func (v view) entry(seq uint64) *wire.LogEntry {
	entry := kv.Load[wire.LogEntry](v, v.logKey(seq))
	if entry == nil {
		kv.Fail("folder %x has lost revision %d", v.id, seq)
	}
	return entry
}

// scanLog visits the retained entries after a position.
func (v view) scanLog(after uint64, visit func(*wire.LogEntry) bool) {
	kv.Scan(v, kv.After(v.logKey(after)), v.table(logTag).End(), func(key, value []byte) bool {
		return visit(kv.Decode[wire.LogEntry](key, value))
	})
}

// node returns a file's id and node, seeing through an alias. The node is nil
// if the folder never had the file, or has forgotten it.
func (v view) node(file uint64) (uint64, *wire.TreeNode) {
	node := kv.Load[wire.TreeNode](v, v.nodeKey(file))
	if node.GetAliasOf() != 0 {
		return v.node(node.AliasOf)
	}
	return file, node
}

// head returns a file's newest revision, or nil as node does.
func (v view) head(file uint64) *wire.Revision {
	if _, node := v.node(file); node != nil {
		return v.entry(node.Seq).Revision
	}
	return nil
}

// occupant returns the living file at a place, or zero.
func (v view) occupant(p *wire.Place) uint64 {
	if value := kv.Get(v, v.nameKey(p)); value != nil {
		return kv.LastNumber(value)
	}
	return 0
}

// children visits the living files in a directory.
func (v view) children(directory uint64, visit func(file uint64) bool) {
	names := v.namesKey(directory)
	kv.Scan(v, names, names.End(), func(_, value []byte) bool { return visit(kv.LastNumber(value)) })
}

// numbers lists the files or positions that end the keys with a prefix.
func (v view) numbers(prefix kv.Key) (found []uint64) {
	kv.Scan(v, prefix, prefix.End(), func(key, _ []byte) bool {
		found = append(found, kv.LastNumber(key))
		return true
	})
	return found
}

// memo recalls an op or a revision, with the fields that storage left out.
func (v view) memo(id []byte) *wire.Memo {
	memo := kv.Load[wire.Memo](v, v.memoKey(id))
	if memo == nil {
		return nil
	}
	if len(memo.Basis) == 0 {
		memo.Basis = id
	}
	if len(memo.Revision) == 0 && memo.Result != wire.Outcome_DROPPED && memo.Result != wire.Outcome_REFUSED {
		memo.Revision = id
	}
	return memo
}

// State returns what a shard knows apart from its folders.
func State(r kv.Reader) (_ *wire.ShardState, err error) {
	defer kv.Catch(&err)
	return shardState(r), nil
}

func shardState(r kv.Reader) *wire.ShardState {
	state := kv.Load[wire.ShardState](r, kv.Table(shardTag))
	if state == nil {
		return &wire.ShardState{Epoch: 1, Period: 1, DatedPeriod: 1}
	}
	if !readable(state.Format) {
		kv.Fail("the shard is stored in format %d, and this build reads formats 1 to %d", state.Format, formats.Shard)
	}
	return state
}
