package wire

import "hash/crc32"

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum covers what an op would do. The fields are fixed, so that every later version finds the same sum.
func (op *Op) Checksum() uint32 {
	covered := Op{
		Id: op.Id, Verb: op.Verb, File: op.File, Parent: op.Parent, Kind: op.Kind,
		Place: op.Place, Attributes: op.Attributes, Content: op.Content,
	}
	encoded, _ := covered.MarshalVT() // It fails only for foreign message types.
	return crc32.Checksum(encoded, castagnoli)
}

// Altered reports whether an op has changed since its sum was taken, as it can in bad memory.
func (op *Op) Altered() bool { return op.GetSum() != 0 && op.Sum != op.Checksum() }
