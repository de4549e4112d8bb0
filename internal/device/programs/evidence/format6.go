package evidence

import (
	"encoding/binary"
	"slices"

	"vouch/internal/device/rules/held"
	"vouch/internal/device/tree"
)

// importFormat6 takes over its two rows of big-endian words. One has the size and a sample of each held file that version
// control had read, or the name's sum for an empty one. The other has the size, sum and writer of each that any program had.
func (l *Ledger) importFormat6() {
	stashed, read, word := l.cfg.Table.Key(), l.cfg.Table.Key(1), binary.BigEndian.Uint64
	var traces []*held.Trace
	for row := range slices.Chunk(l.cfg.Index.Get(read), 24) {
		traces = append(traces, &held.Trace{Writing: held.Writing{Print: held.Print{Size: int64(word(row)), Sum: word(row[8:])}, Writer: word(row[16:])}})
	}
	for row := range slices.Chunk(l.cfg.Index.Get(stashed), 16) {
		size, isKnown := int64(word(row)), false
		for _, t := range traces {
			if t.Size == size && size > 0 {
				t.IsStashed, isKnown = true, true
			}
		}
		if !isKnown {
			traces = append(traces, &held.Trace{Writing: held.Writing{Print: held.Print{Size: size}, Name: word(row[8:])}, IsStashed: true, IsHarmless: true})
		}
	}
	for _, t := range traces {
		t.Ended = 1
		l.Add(t)
	}
	tree.SetRow(l.cfg.Index, stashed, nil)
	tree.SetRow(l.cfg.Index, read, nil)
}
