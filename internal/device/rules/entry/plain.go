package entry

import (
	"google.golang.org/protobuf/encoding/protowire"

	"vouch/internal/wire"
)

// Plain is a file on which the three trees agree, whose bytes are all in its body, and
// that has nothing in flight. Nearly every entry is one, so a walk over a folder skims
// them where they lie. That takes a tenth of the time of Decode, and leaves no garbage.
type Plain struct {
	Directory  uint64
	Name       []byte // Part of the encoded entry.
	Body, Size uint64
}

// Skim reports false unless an encoded entry is plain. A field that it does not know makes it not so.
func Skim(data []byte) (p Plain, plain bool) {
	var kind wire.Kind
	settled := false
	plain = eachField(data, func(field protowire.Number, number uint64, nested []byte) bool {
		switch field {
		case 1:
			kind = wire.Kind(number)
		case 2:
			return eachField(nested, p.takePlace)
		case 3:
			return eachField(nested, p.takeSaved)
		case 10:
			settled = true
		case 11, 14, 18, 20, 40, 42: // Its inode, what it is a conflict copy of, how it is kept, a field that is no longer used, its ctime and its lineage.
		default:
			return false
		}
		return true
	})
	return p, plain && settled && kind == wire.Kind_FILE && p.Body != 0
}

func (p *Plain) takePlace(field protowire.Number, number uint64, nested []byte) bool {
	if field == 1 {
		p.Directory = number
	} else {
		p.Name = nested
	}
	return field <= 2
}

func (p *Plain) takeSaved(field protowire.Number, number uint64, nested []byte) bool {
	switch field {
	case 2:
		return eachField(nested, p.takeContent)
	case 3:
		p.Body = number
	case 1, 4, 8, 9, 20, 21, 22, 23: // Its attributes, page sums, ctime, parent, origin and check.
	default:
		return false
	}
	return true
}

func (p *Plain) takeContent(field protowire.Number, number uint64, _ []byte) bool {
	if field == 1 {
		p.Size = number
	}
	return true
}

// eachField offers a message's fields until take declines one, and reports whether it took them all.
func eachField(data []byte, take func(field protowire.Number, number uint64, nested []byte) bool) bool {
	for len(data) > 0 {
		field, kind, tagSize := protowire.ConsumeTag(data)
		if tagSize < 0 {
			return false
		}
		var number uint64
		var nested []byte
		size := -1
		switch data = data[tagSize:]; kind {
		case protowire.VarintType:
			number, size = protowire.ConsumeVarint(data)
		case protowire.Fixed64Type:
			number, size = protowire.ConsumeFixed64(data)
		case protowire.BytesType:
			nested, size = protowire.ConsumeBytes(data)
		}
		if size < 0 || !take(field, number, nested) {
			return false
		}
		data = data[size:]
	}
	return true
}
