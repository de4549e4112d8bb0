package store

import "encoding/binary"

// The keys. g is a group id and i a log index, both big-endian.
//
//	"c"         the cluster's identity
//	"f"         the format's version
//	"h"         the chain of writes
//	"l" g i     a log entry (wire.RaftEntry)
//	"r" g       the replica's record (wire.RaftRecord)
//	"s" g "a"   the chain of applies, which ends at the applied position
//	"s" g "m"   the membership as applied (wire.RaftMembers)
//	"s" g "u" … the machine's own keys
//
// A snapshot replaces everything under "s" g.
var (
	clusterKey = []byte("c")
	formatKey  = []byte("f")
	writesKey  = []byte("h")
)

const (
	logKind    = 'l'
	recordKind = 'r'
	stateKind  = 's'
	userPart   = 'u'

	groupKeyLength = 5
	userKeyOffset  = groupKeyLength + 1
)

func groupKey(kind byte, group uint32) []byte {
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, 16), kind), group)
}

func logKey(group uint32, index uint64) []byte {
	return binary.BigEndian.AppendUint64(groupKey(logKind, group), index)
}

func stateKey(group uint32, part byte) []byte { return append(groupKey(stateKind, group), part) }

func appliedKey(group uint32) []byte { return stateKey(group, 'a') }
func membersKey(group uint32) []byte { return stateKey(group, 'm') }
func userStart(group uint32) []byte  { return stateKey(group, userPart) }
func stateEnd(group uint32) []byte   { return stateKey(group, userPart+1) }

func groupOf(key []byte) uint32 { return binary.BigEndian.Uint32(key[1:]) }
func indexOf(key []byte) uint64 { return binary.BigEndian.Uint64(key[groupKeyLength:]) }
