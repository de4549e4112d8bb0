package vault

import (
	"context"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"strings"

	"vouch/internal/blockcodec"
	"vouch/internal/spare"
	"vouch/internal/vault/bucket"
	"vouch/internal/wire"
)

// An object of blocks. Numbers are big-endian:
//
//	| record | record | … | table | the table's length 4 | version 1 |
//
//	record   sealed: | 1 if zstd, else 0 | the block |
//	table    sealed: for each record, | folder 8 | hash 32 | the record's length 4 |
//
// A nonce is the offset of what it seals. A record authenticates its folder and hash too, so one ranged read gives a checked block.

const (
	recordOverhead = 1 + tagSize
	entrySize      = wire.BlockKeySize + 4
	footSize       = 4 + 1
	maxTail        = wire.MaxObjectRecords*entrySize + tagSize + footSize
)

func blocksDir(shard uint32) string { return fmt.Sprint("blocks/", shard) }

// ObjectName is an object's whole name in the bucket.
func ObjectName(shard uint32, id *wire.ObjectID) string { return blocksDir(shard) + "/" + id.Name() }

type object struct {
	name string
	aead cipher.AEAD
}

func (v *Vault) object(shard uint32, id *wire.ObjectID) (o object, err error) {
	o.name = ObjectName(shard, id)
	o.aead, err = v.cipher(id.GetTerm().GetSalt(), o.name)
	return o, err
}

// PutBlocks stores whole blocks under an id that has never been used. It then opens what it sent, so that
// nothing which memory has damaged on the way is ever taken for a copy.
func (v *Vault) PutBlocks(ctx context.Context, shard uint32, id *wire.ObjectID, keys []wire.BlockKey, blocks []*wire.Block) (*wire.VaultUpload, error) {
	o, err := v.object(shard, id)
	if err != nil {
		return nil, err
	}
	size := tagSize + footSize
	for _, block := range blocks {
		size += len(block.Data) + recordOverhead + entrySize
	}
	buffer := spare.Borrow(size)
	raw := o.seal((*buffer)[:0], keys, blocks)
	if err := v.Bucket.Put(ctx, o.name, raw); err != nil {
		return nil, err // The request may still be reading the buffer.
	}
	defer spare.GiveBack(buffer)
	records, err := o.open(raw, func(wire.BlockKey, []byte) {})
	return &wire.VaultUpload{Id: id, Size: uint32(size), Records: records}, err
}

func (o object) seal(raw []byte, keys []wire.BlockKey, blocks []*wire.Block) []byte {
	var table []byte
	for i, block := range blocks {
		at, form := len(raw), byte(0)
		if block.Compressed {
			form = 1
		}
		raw = append(append(raw, form), block.Data...)
		raw = o.aead.Seal(raw[:at], nonce(at), raw[at:], keys[i].Append(nil))
		table = binary.BigEndian.AppendUint32(keys[i].Append(table), uint32(len(raw)-at))
	}
	raw = o.aead.Seal(raw, nonce(len(raw)), table, nil)
	return append(binary.BigEndian.AppendUint32(raw, uint32(len(table)+tagSize)), version)
}

// open checks every byte of an object, which it overwrites.
func (o object) open(raw []byte, visit func(wire.BlockKey, []byte)) (*wire.VaultBlocks, error) {
	records, err := o.table(raw, len(raw))
	if err != nil {
		return nil, err
	}
	at := 0
	for key, length := range records.All() {
		_, data, err := o.record(key, at, raw[at:at+int(length)])
		if err != nil {
			return nil, err
		}
		visit(key, data)
		at += int(length)
	}
	return records, nil
}

// table takes the last bytes of an object of that size.
func (o object) table(tail []byte, size int) (*wire.VaultBlocks, error) {
	end := len(tail) - footSize
	if end < 0 || tail[len(tail)-1] != version || int64(binary.BigEndian.Uint32(tail[end:])) > int64(end) {
		return nil, damaged(o.name, "its end is wrong")
	}
	length := int(binary.BigEndian.Uint32(tail[end:]))
	at := size - footSize - length
	entries, err := o.aead.Open(nil, nonce(at), tail[end-length:end], nil)
	records := &wire.VaultBlocks{}
	for ; len(entries) >= entrySize; entries = entries[entrySize:] {
		records.Add(wire.ReadKey(entries), binary.BigEndian.Uint32(entries[wire.BlockKeySize:]))
	}
	if err != nil || records.Bytes() != uint64(at) {
		return nil, damaged(o.name, "its table does not open")
	}
	return records, nil
}

// record overwrites sealed, and returns the block as it was stored, and its plain bytes.
func (o object) record(key wire.BlockKey, offset int, sealed []byte) (*wire.Block, []byte, error) {
	plain, err := o.aead.Open(sealed[:0], nonce(offset), sealed, key.Append(nil))
	if err != nil || len(plain) == 0 {
		return nil, nil, damaged(o.name, fmt.Sprint("nothing opens at byte ", offset))
	}
	block := &wire.Block{Hash: key.Hash[:], Data: plain[1:], Compressed: plain[0] == 1}
	data, err := blockcodec.Decode(block, nil)
	if err != nil {
		return nil, nil, damaged(o.name, err.Error())
	}
	return block, data, nil
}

// Block reads one record. It returns the block as it was stored, and its plain bytes, which match the hash.
func (v *Vault) Block(ctx context.Context, id *wire.ObjectID, key wire.BlockKey, offset, length uint32) (*wire.Block, []byte, error) {
	o, err := v.object(wire.ShardOf(key.Folder), id)
	if err != nil {
		return nil, nil, err
	}
	sealed, err := v.get(ctx, o.name, int64(offset), int64(length))
	if err != nil {
		return nil, nil, err
	}
	return o.record(key, int(offset), sealed)
}

// Records reads only an object's table.
func (v *Vault) Records(ctx context.Context, shard uint32, id *wire.ObjectID, size uint32) (*wire.VaultBlocks, error) {
	o, err := v.object(shard, id)
	if err != nil {
		return nil, err
	}
	length := min(int64(size), maxTail)
	tail, err := v.get(ctx, o.name, int64(size)-length, length)
	if err != nil {
		return nil, err
	}
	return o.table(tail, int(size))
}

// Read checks a whole object, and shows each block in it.
func (v *Vault) Read(ctx context.Context, shard uint32, id *wire.ObjectID, size uint32, visit func(wire.BlockKey, []byte)) error {
	o, err := v.object(shard, id)
	if err != nil {
		return err
	}
	raw, err := v.get(ctx, o.name, 0, int64(size)+1)
	if err == nil {
		_, err = o.open(raw, visit)
	}
	return err
}

// Objects lists a shard's. The names, after too, are as ObjectID.Name gives them, unless someone else has put a file there.
func (v *Vault) Objects(ctx context.Context, shard uint32, after string, limit int) ([]bucket.Object, error) {
	dir := blocksDir(shard)
	if after != "" {
		after = dir + "/" + after
	}
	listed, err := v.Bucket.List(ctx, dir, after, limit)
	for i := range listed {
		listed[i].Name = strings.TrimPrefix(listed[i].Name, dir+"/")
	}
	return listed, err
}

// IsGone needs the listing to show a later object, as that of an empty mount point cannot.
func (v *Vault) IsGone(ctx context.Context, shard uint32, id *wire.ObjectID) (bool, error) {
	name := id.Name()
	next, err := v.Objects(ctx, shard, name[:len(name)-1], 1)
	return len(next) > 0 && next[0].Name > name, err
}
