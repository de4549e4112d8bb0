// Package content makes bytes that say who wrote them and where they belong,
// so that any read can be judged without a copy of what was written.
package content

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
)

// CellSize is the unit of content: a save's id, then bytes that follow from
// that id and the cell's position in the file.
const CellSize = 64

// padding writes the part of a cell that may end a file, which has no room for an id.
const padding = 1<<64 - 1

// Shape names a file's bytes exactly, as runs of "writer*cells", and "+bytes"
// for a last part of a cell. Two intact files are equal if their shapes are.
type Shape string

const (
	// Absent stands for no file.
	Absent Shape = ""
	// Empty is a file of no bytes.
	Empty Shape = "empty"

	wrong = "wrong"
	zeros = "zeros"
)

// Fill writes what save id puts at offset: its cells, and padding in a first or last part of one.
func Fill(buf []byte, id uint64, offset int) {
	var cell [CellSize]byte
	for len(buf) > 0 {
		skip, by := offset%CellSize, id
		if skip > 0 || len(buf) < CellSize {
			by = padding
		}
		fillCell(cell[:], by, offset-skip)
		n := copy(buf, cell[skip:])
		buf, offset = buf[n:], offset+n
	}
}

func fillCell(cell []byte, id uint64, offset int) {
	binary.LittleEndian.PutUint64(cell, id)
	word := id ^ uint64(offset)*0x9e3779b97f4a7c15
	for at := 8; at < CellSize; at += 8 {
		// One save in four repeats its word, and so compresses.
		if at == 8 || id%4 != 0 {
			word = (word^word>>31)*0xbf58476d1ce4e5b9 + 1
		}
		binary.LittleEndian.PutUint64(cell[at:], word)
	}
}

// Describe finds the shape of data.
func Describe(data []byte) Shape {
	if len(data) == 0 {
		return Empty
	}
	var runs []string
	whole := len(data) / CellSize * CellSize
	data, tail := data[:whole], data[whole:]
	for at := 0; at < len(data); {
		first, cells := writerAt(data, at), 0
		for ; at < len(data) && writerAt(data, at) == first; at += CellSize {
			cells++
		}
		runs = append(runs, fmt.Sprintf("%s*%d", first, cells))
	}
	if len(tail) > 0 {
		want := make([]byte, len(tail))
		Fill(want, padding, whole)
		if !bytes.Equal(tail, want) {
			runs = append(runs, wrong)
		}
		runs = append(runs, fmt.Sprint("+", len(tail)))
	}
	return Shape(strings.Join(runs, " "))
}

// writer is who made a cell. The zero value means that nobody did.
type writer struct {
	id     uint64
	intact bool
}

func (w writer) String() string {
	switch {
	case !w.intact:
		return wrong
	case w.id == 0:
		return zeros
	}
	return fmt.Sprintf("%016x", w.id)
}

func writerAt(data []byte, offset int) writer {
	cell := data[offset : offset+CellSize]
	id := binary.LittleEndian.Uint64(cell)
	var want [CellSize]byte
	if id != 0 {
		fillCell(want[:], id, offset)
	}
	if !bytes.Equal(cell, want[:]) {
		return writer{}
	}
	return writer{id, true}
}

// Damaged reports whether some cell is not one that a save wrote at that place.
func (s Shape) Damaged() bool { return strings.Contains(string(s), wrong) }

// Holds reports whether any cell is from save id.
func (s Shape) Holds(id uint64) bool { return s.Cells(id) > 0 }

// Cells counts the cells from save id.
func (s Shape) Cells(id uint64) (cells int) {
	for run := range strings.FieldsSeq(string(s)) {
		if count, ok := strings.CutPrefix(run, writer{id, true}.String()+"*"); ok {
			n, _ := strconv.Atoi(count)
			cells += n
		}
	}
	return cells
}

// Size is the file's length in bytes.
func (s Shape) Size() (size int) {
	for run := range strings.FieldsSeq(string(s)) {
		unit := 1
		if _, cells, ok := strings.Cut(run, "*"); ok {
			run, unit = cells, CellSize
		}
		n, _ := strconv.Atoi(run)
		size += n * unit
	}
	return size
}
