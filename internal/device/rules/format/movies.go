package format

import (
	"slices"
	"strings"
)

// topBoxes are the kinds that a film is made of. Any other that runs past the end is taken for a trailer.
var topBoxes = strings.Fields("ftyp styp moov mdat moof mfra meta sidx ssix emsg prft free skip wide pnot uuid udta mpvd sefd")

// beginsMovie allows for QuickTime's lack of a signature. The size of the first box tells it from text.
func beginsMovie(head string) bool {
	switch head[4:8] {
	case "ftyp", "styp":
		return head[:2] == "\x00\x00"
	case "wide", "free", "skip":
		return head[:4] == "\x00\x00\x00\x08"
	case "moov":
		return head[8:16] == "\x00\x00\x00\x6cmvhd"
	case "mdat":
		return strings.Contains(head[:Telling], "\x00")
	}
	return false
}

type box struct {
	kind       string
	start, end int64 // Of what is in it.
	isStreamed bool  // It runs to wherever the file ends.
}

func boxAt(f *file, at int64) (_ box, isBox bool) {
	size := f.number(big, at, 4)
	b := box{kind: f.text(at+4, 4), start: at + 8, end: at + size}
	switch size {
	case 0:
		b.end, b.isStreamed = f.size, true
	case 1:
		b.start, b.end = at+16, at+max(f.number(big, at+8, 8), 16)
	}
	isNamed := !strings.Contains(b.kind, "\x00")
	return b, b.end >= b.start && (isNamed && b.end <= f.size || slices.Contains(topBoxes, b.kind))
}

// endOfMovie wants an index, and the samples that each index names.
func endOfMovie(f *file) End {
	var at int64
	var hasIndex, hasSamples, awaitsSamples, isOpen bool
	for b, isBox := boxAt(f, 0); isBox; b, isBox = boxAt(f, at) {
		switch at, isOpen = b.end, isOpen || b.isStreamed; b.kind {
		case "moov":
			_, isFragmented := b.find(f, "mvex")
			hasIndex, awaitsSamples, isOpen = true, !hasSamples && !isFragmented && b.holdsItsSamples(f), isOpen || isFragmented
		case "meta": // That of a still picture, which may have all its data inside.
			b.start += 4
			_, hasData := b.find(f, "idat")
			if _, hasItems := b.find(f, "iloc"); hasItems {
				hasIndex, awaitsSamples = true, !hasSamples && !hasData
			}
		case "mini": // A still picture in one box.
			hasIndex = true
		case "moof":
			hasIndex, awaitsSamples, isOpen = true, true, true
		case "mdat":
			hasSamples, awaitsSamples = true, false
		case "mfra":
			isOpen = false
		}
	}
	end := f.endsAt(at)
	if !hasIndex || awaitsSamples {
		return f.cut()
	} else if isOpen {
		return min(end, Open)
	}
	return end
}

// holdsItsSamples is false for a film that only refers to other files.
func (b box) holdsItsSamples(f *file) bool {
	const firstFlags = 16
	references, found := b.find(f, "trak", "mdia", "minf", "dinf", "dref")
	return found && f.number(big, references.start+firstFlags, 4)&1 != 0
}

func (b box) find(f *file, path ...string) (_ box, found bool) {
	if len(path) == 0 {
		return b, true
	}
	for child, isBox := boxAt(f, b.start); isBox && child.end <= b.end; child, isBox = boxAt(f, child.end) {
		if child.kind == path[0] {
			return child.find(f, path[1:]...)
		}
	}
	return box{}, false
}
