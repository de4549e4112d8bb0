package folder

import (
	"vouch/internal/brake"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// Most of a commit's cost is in lookups that no cache answers: its ops, blocks and names
// are new, and its files may not have been saved lately. Every replica would pay that, one op at
// a time. So the leader scouts before it proposes, beside other commits, and sends what it found.

const (
	// An edit to a larger file asks about only the few blocks that it changes.
	scoutedBlocks = 4
	// The names that a larger commit's deletions ask about would crowd out its nodes.
	scoutedDeletions = 16
	// A value past the first limit, or a command's past the second, costs more to send than to look up.
	foundValueBytes, foundBytes = 1 << 10, 64 << 10
)

// Scout looks ahead for commits, in state that has applied the log up to index
// or beyond. It may run beside Apply.
func (r *Runner) Scout(state kv.Reader, index uint64, commits []*wire.ShardCommit) (_ *wire.Scouting, err error) {
	defer kv.Catch(&err)
	s := scout{Scouting: &wire.Scouting{Index: index}, state: state, cache: r.cache, seen: map[[2]uint64]bool{}}
	for _, commit := range commits {
		s.commit(commit)
	}
	keys := likelyAbsent(commits)
	bits := len(keys)
	keys, s.Absent = append(keys, s.unlikely...), make([]byte, (bits+7)/8)
	for i, value := range kv.GetAll(state, keys) {
		if i < bits && value == nil {
			s.Absent[i/8] |= 1 << (i % 8)
		} else {
			s.report(keys[i], value)
		}
	}
	return s.Scouting, nil
}

// findings reads a command's Scouting.
func findings(command *wire.ShardCommand) []kv.Finding {
	keys, absent, found := likelyAbsent(command.Commits), command.Scouting.Absent, command.Scouting.Found
	all := make([]kv.Finding, 0, len(keys)+len(found))
	for i, key := range keys {
		if i/8 < len(absent) && absent[i/8]&(1<<(i%8)) != 0 {
			all = append(all, kv.Finding{Key: key})
		}
	}
	for _, f := range found {
		all = append(all, kv.Finding{Key: f.Key, Value: f.Value})
	}
	return all
}

// likelyAbsent gives the bits of a Scouting their meaning, so it is part of Format.
func likelyAbsent(commits []*wire.ShardCommit) []kv.Key {
	keys := make([]kv.Key, 0, 4*len(commits))
	for _, commit := range commits {
		v := view{id: commit.Folder}
		for _, op := range commit.Ops {
			keys = append(keys, v.memoKey(op.Id))
			if op.Verb == wire.Op_CREATE && op.Place != nil {
				keys = append(keys, v.nodeKey(op.File), v.nameKey(op.Place))
			}
			if hashes := op.Content.GetHashes(); len(hashes) <= scoutedBlocks*wire.HashSize {
				for _, hash := range wire.SplitHashes(hashes) {
					keys = append(keys, v.blockKey(hash))
				}
			}
		}
	}
	return keys
}

// scout guesses what else Apply will read. A wrong guess costs only speed.
type scout struct {
	*wire.Scouting
	state    kv.Reader
	cache    *kv.Cache
	seen     map[[2]uint64]bool // Folders and files.
	unlikely []kv.Key           // To be present. Only GetAll spares those a read of the last level.
	bytes    int
}

func (s *scout) commit(commit *wire.ShardCommit) {
	v, harmful := view{id: commit.Folder}, false
	if s.first(v, 0) {
		s.get(v.table(folderTag))
	}
	for i, op := range commit.Ops {
		if s.bytes > foundBytes {
			return
		}
		if s.first(v, op.File) && op.Verb != wire.Op_CREATE {
			if node := s.node(v, op.File); node.Seq != 0 {
				s.get(v.logKey(node.Seq))
			}
		}
		noise := lookOf(commit, i).Kind() == brake.Noise
		harmful = harmful || noise || op.Verb == wire.Op_DELETE
		if op.Place != nil && op.Verb == wire.Op_DELETE && op.Kind != wire.Kind_DIRECTORY && len(commit.Ops) <= scoutedDeletions {
			for _, suffix := range brake.CompressedSuffixes {
				s.unlikely = append(s.unlikely, v.nameKey(op.Place).Raw([]byte(suffix)))
			}
		}
		if op.Place == nil || op.Verb != wire.Op_CREATE && op.Verb != wire.Op_MOVE {
			continue
		}
		for directory := op.Place.Directory; directory != wire.RootDirectory && s.first(v, directory); {
			directory = s.node(v, directory).Directory
		}
		if stem := stemOf(op.Place); op.Verb == wire.Op_MOVE {
			s.unlikely = append(s.unlikely, v.nameKey(op.Place))
		} else if noise && stem != nil {
			s.unlikely = append(s.unlikely, v.nameKey(stem))
		}
	}
	if key := v.brakeKey(commit.Device); harmful {
		if _, cached := s.cache.Peek(key); !cached {
			s.unlikely = append(s.unlikely, key)
		}
	}
}

func (s *scout) first(v view, file uint64) bool {
	seen := s.seen[[2]uint64{v.id, file}]
	s.seen[[2]uint64{v.id, file}] = true
	return !seen
}

// node is empty if there is none.
func (s *scout) node(v view, file uint64) *wire.TreeNode {
	key := v.nodeKey(file)
	return kv.Decode[wire.TreeNode](key, s.get(key))
}

// get leaves out what the leader's cache holds, since the other replicas' are much the same.
func (s *scout) get(key kv.Key) []byte {
	value, cached := s.cache.Peek(key)
	if !cached {
		value = kv.Get(s.state, key)
		s.report(key, value)
	}
	return value
}

func (s *scout) report(key kv.Key, value []byte) {
	if len(value) <= foundValueBytes && s.bytes <= foundBytes {
		s.Found, s.bytes = append(s.Found, &wire.Scouting_Found{Key: key, Value: value}), s.bytes+len(key)+len(value)
	}
}
