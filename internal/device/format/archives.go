package format

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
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

func beginsTar(head string) bool {
	return head[257:265] == "ustar\x0000" || head[257:265] == "ustar  \x00"
}

// endOfTar wants the blocks of zeros that follow the last member. The library also takes a file that just stops there.
func endOfTar(f *file) End {
	const block = 512
	if f.size%block == 0 && f.size > 2*block && isZeros(f.at(f.size-2*block, 2*block)) {
		return Closed
	}
	source := f.reader()
	members := tar.NewReader(source)
	for {
		_, err := members.Next()
		at, _ := source.Seek(0, io.SeekCurrent)
		switch {
		case errors.Is(err, io.EOF) && at%block == 0 && isZeros(f.at(at-block, block)):
			return f.endsAt(at)
		case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
			return Cut
		case err != nil:
			return Unknown
		}
	}
}
