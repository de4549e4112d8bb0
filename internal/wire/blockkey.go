package wire

import (
	"encoding/binary"
	"fmt"
	"log/slog"
)

// BlockKeySize is the length of an encoded BlockKey.
const BlockKeySize = 8 + HashSize

// BlockKey names a block in the whole cluster.
type BlockKey struct {
	Folder uint64
	Hash   Hash
}

func (k BlockKey) String() string { return fmt.Sprintf("%x/%s", k.Folder, k.Hash) }

// LogValue implements slog.LogValuer.
func (k BlockKey) LogValue() slog.Value { return slog.StringValue(k.String()) }

// Append encodes k: the folder, big-endian, then the hash.
func (k BlockKey) Append(to []byte) []byte {
	return append(binary.BigEndian.AppendUint64(to, k.Folder), k.Hash[:]...)
}

// ReadKey decodes the first BlockKeySize bytes of raw.
func ReadKey(raw []byte) BlockKey {
	return BlockKey{Folder: binary.BigEndian.Uint64(raw), Hash: Hash(raw[8:])}
}

// SplitKeys reads keys that were joined together, ignoring a partial one.
func SplitKeys(joined []byte) []BlockKey {
	keys := make([]BlockKey, len(joined)/BlockKeySize)
	for i := range keys {
		keys[i] = ReadKey(joined[i*BlockKeySize:])
	}
	return keys
}

// JoinKeys is the inverse of SplitKeys.
func JoinKeys(keys []BlockKey) []byte {
	joined := make([]byte, 0, len(keys)*BlockKeySize)
	for _, key := range keys {
		joined = key.Append(joined)
	}
	return joined
}
