package wire

import "encoding/binary"

// NameID stands for the file of a locked name that has none.
func NameID(place *Place) uint64 {
	return CopyID(binary.BigEndian.AppendUint64(place.Name[:len(place.Name):len(place.Name)], place.Directory), 0)
}
