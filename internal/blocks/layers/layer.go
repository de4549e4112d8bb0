package layers

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"vouch/internal/blockcodec"
	"vouch/internal/wire"
)

// A layer's bytes are these, each number a varint:
//
//	1                 the format
//	size              of the block that it makes. What is beneath is cut to that, or filled with zeros
//	gap length bytes  for each range, in order. The gap is from the end of the last
const layerFormat = 1

var errMalformed = errors.New("malformed layer")

// span is the bytes of a block from start up to end.
type span struct{ start, end int }

func lengthOf(spans []span) (length int) {
	for _, s := range spans {
		length += s.end - s.start
	}
	return length
}

// changes returns where data differs from base, or goes past it.
func changes(base, data []byte) (spans []span) {
	ranges, _ := blockcodec.Diff(base, data)
	for _, r := range ranges {
		s := span{int(r.Offset), int(r.Offset + r.Length)}
		for s.start < min(s.end, len(base)) && base[s.start] == data[s.start] {
			s.start++
		}
		for s.start < s.end && s.end <= len(base) && base[s.end-1] == data[s.end-1] {
			s.end--
		}
		spans = append(spans, s)
	}
	return spans
}

// encode returns the layer that makes data, given spans in any order that cover all that differs beneath it.
func encode(data []byte, spans []span) []byte {
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.start, b.start) })
	layer, at := binary.AppendUvarint([]byte{layerFormat}, uint64(len(data))), 0
	for len(spans) > 0 {
		s := spans[0]
		for spans = spans[1:]; len(spans) > 0 && spans[0].start <= s.end; spans = spans[1:] {
			s.end = max(s.end, spans[0].end)
		}
		if s.end = min(s.end, len(data)); s.start < s.end {
			layer = binary.AppendUvarint(binary.AppendUvarint(layer, uint64(s.start-at)), uint64(s.end-s.start))
			layer, at = append(layer, data[s.start:s.end]...), s.end
		}
	}
	return layer
}

// decoded is a layer, whose bytes it shares.
type decoded struct {
	size  int
	spans []span
	bytes [][]byte // One for each span.
}

func decode(layer []byte) (d decoded, _ error) {
	number := func(most int) int {
		value, n := binary.Uvarint(layer)
		if n <= 0 || value > uint64(max(most, 0)) {
			return -1
		}
		layer = layer[n:]
		return int(value)
	}
	if number(layerFormat) != layerFormat {
		return d, errMalformed
	} else if d.size = number(wire.BlockSize); d.size < 0 {
		return d, errMalformed
	}
	for at := 0; len(layer) > 0; {
		gap := number(d.size - at)
		length := number(d.size - at - gap)
		if gap < 0 || length < 0 || length > len(layer) {
			return d, errMalformed
		}
		at += gap + length
		d.spans, d.bytes, layer = append(d.spans, span{at - length, at}), append(d.bytes, layer[:length]), layer[length:]
	}
	return d, nil
}

// apply returns the block that some layers make of a base, which it leaves as it is.
func apply(base []byte, layers ...[]byte) ([]byte, error) {
	all, room := make([]decoded, len(layers)), len(base)
	for i, layer := range layers {
		var err error
		if all[i], err = decode(layer); err != nil {
			return nil, err
		}
		room = max(room, all[i].size)
	}
	data := append(make([]byte, 0, room), base...)
	for _, d := range all {
		had := min(len(data), d.size)
		data = data[:d.size]
		clear(data[had:])
		for i, s := range d.spans {
			copy(data[s.start:], d.bytes[i])
		}
	}
	return data, nil
}

const (
	// leastBlock is the shortest that is worth a second request to read.
	leastBlock = 16 << 10
	// mostLayers bounds a read's requests, and a shard's row.
	mostLayers = 10
	// leastLayer is about what the records of one more would take.
	leastLayer = 256
)

// keep says how many of a block's sources stay beneath a change of some bytes. The others are merged with it.
// Nothing is merged until there is no room. Then a layer stays only if it is over twice all that is above it,
// so the times that a byte is stored grow by the logarithm of the number of changes.
func keep(lengths []uint32, changed int) int {
	kept, full := len(lengths), len(lengths) > mostLayers
	for ; kept > 1; kept-- {
		if top := int(lengths[kept-1]); kept <= mostLayers && top >= leastLayer && (!full || top > 2*changed) {
			break
		}
		changed += int(lengths[kept-1])
	}
	return kept
}

// pays reports whether a block is worth keeping as sources of these lengths, of which the last is new.
// A block that appends have filled is not: it will be read many times and never changed.
func pays(lengths []uint32, baseSize, size int) bool {
	total := 0
	for _, length := range lengths {
		total += int(length)
	}
	filled := size == wire.BlockSize && baseSize < size
	return size >= leastBlock && !filled && int(lengths[len(lengths)-1]) <= size*3/4 && total <= size*3/2
}
