package format

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"strconv"
	"strings"
)

// endOfZip passes over the end of an archive that is stored in this one, whose offsets do not fit.
func endOfZip(f *file) End {
	const signature, record, locator = "PK\x05\x06", 22, 20
	return f.searchTail(func(tail []byte, start int64) End {
		for i := len(tail); ; {
			if i = bytes.LastIndex(tail[:i], []byte(signature)); i < 0 {
				return Cut
			}
			at := start + int64(i)
			followsDirectory := uint32(f.number(little, at+12, 4)+f.number(little, at+16, 4)) == uint32(at) // Some writers let offsets wrap.
			isLarge := f.is(at-locator, "PK\x06\x07") && f.is(f.number(little, at-locator+8, 8), "PK\x06\x06")
			if followsDirectory || isLarge {
				return f.endsAt(at + record + f.number(little, at+record-2, 2))
			}
		}
	})
}

// endOf7z goes by the place of the index, which is zero until that is written.
func endOf7z(f *file) End {
	const header = 32
	if isZeros(f.at(8, header-8)) {
		return Cut
	}
	return f.endsAt(header + f.number(little, 12, 8) + f.number(little, 20, 8))
}

// beginsTar also goes by the header's checksum, since a label and the oldest format have no signature.
func beginsTar(head string) bool {
	if head[257:265] == "ustar\x0000" || head[257:265] == "ustar  \x00" {
		return true
	}
	left, err := strconv.ParseUint(strings.Trim(head[148:156], " \x00"), 8, 32)
	if err != nil || !strings.Contains(head[148:156], "\x00") {
		return false
	}
	for _, b := range []byte(head[:148] + "        " + head[156:]) {
		left -= uint64(b)
	}
	return left == 0
}

// endOfTar wants a block of zeros after the last member. Only a walk tells that from a member's own zeros.
// The library takes a file that just stops, so it is given zeros past the end, and where it then stops decides.
func endOfTar(f *file) End {
	const block, longWalk = 512, 64
	seemsClosed := f.size%block == 0 && f.size > 2*block && isZeros(f.at(f.size-2*block, 2*block))
	source := io.NewSectionReader(f, 0, beyond)
	members := tar.NewReader(source)
	for walked := int64(0); ; walked++ {
		_, err := members.Next()
		at, _ := source.Seek(0, io.SeekCurrent)
		switch isOver := errors.Is(err, io.EOF) && (at <= f.size || at-block == f.size); {
		case f.stopped(), at > f.size && !isOver:
			return f.cut()
		case err != nil && seemsClosed:
			return Closed
		case isOver:
			return f.endsAt(min(at, f.size))
		case err != nil:
			return Unknown
		case seemsClosed && walked == longWalk+f.slack: // Each member costs a read, which a whole file should not wait for.
			return f.giveUp()
		}
	}
}
