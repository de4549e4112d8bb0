package format

import (
	"bytes"
	"regexp"
	"strings"
)

// largeBlend begins the files of Blender 5, whose blocks have wider lengths.
const largeBlend = "BLENDER17-01v"

var beginsBlend = regexp.MustCompile(`^(BLENDER[-_][vV]\d{3}|` + largeBlend + `)`).MatchString

func endOfBlend(f *file) End {
	order, at, header, lengthAt, width := little, int64(12), int64(24), int64(4), int64(4)
	if f.is(0, largeBlend) {
		at, header, lengthAt, width = 17, 32, 16, 8
	} else if f.is(7, "_") { // Pointers of four bytes.
		header = 20
	}
	if f.is(8, "V") {
		order = big
	}
	if f.is(f.size-header, "ENDB") {
		return Closed
	}
	for ; f.number(order, at, 4) != 0; at += header + f.number(order, at+lengthAt, width) {
		if f.is(at, "ENDB") {
			return f.endsAt(at + header)
		}
	}
	return Cut // As for a PNG.
}

func endOfGLB(f *file) End { return f.endsAt(max(f.number(little, 8, 4), 20)) }

// morePDF tells a trailer from the rest of a document. An update follows an earlier end, and so does all but the first page of one that is made for the web.
var morePDF = regexp.MustCompile(`^\s*(\d+(\s+\d*\s*(o|ob)?)?$|xref)|\d\s+obj\b|\bend(obj|stream)\b`)

var endOfFirstPage = regexp.MustCompile(`startxref\s+0\s+$`)

func endOfPDF(f *file) End {
	const mark = "%%EOF"
	return f.searchTail(func(tail []byte, _ int64) End {
		switch at := bytes.LastIndex(tail, []byte(mark)); {
		case at < 0 || morePDF.Match(tail[at+len(mark):]):
			return Cut
		case endOfFirstPage.Match(tail[:at]) && strings.Contains(f.text(0, headSize), "/Linearized"):
			return Cut
		case len(bytes.TrimSpace(tail[at:])) > len(mark):
			return Open
		}
		return Closed
	})
}
