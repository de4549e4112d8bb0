package brake

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math"
	"math/bits"
	"slices"
	"unicode/utf8"
)

// Look is what a gateway made of a file's first block. Zero is unknown. Shards store it:
//
//	kind 3 bits | dense 1 bit | mark 60 bits
//
// Text's mark is a sketch of its letters. Any other content's has its first bytes in the
// low 32 bits, and above those a hash of its middle. A known format also has two bits for how it ends.
type Look uint64

// Kind is a sort of content.
type Kind uint8

// The kinds. Their numbers are part of the stored format.
const (
	Unknown Kind = iota
	Text
	Format // It begins as a well-known format does.
	Data
	Noise // It begins as ciphertext does.
	Blank // It is all zeros.
)

const (
	markBits = 60
	denseBit = 1 << markBits
	// A known format may end with its trailer, or else in noise.
	trailerBit, noiseBit = denseBit >> 1, denseBit >> 2
	// window is how much is judged at each of a block's start, middle and end.
	window = 512
	// sketched is how much of a text's start makes its sketch.
	sketched = 2048
)

// Unchanged stands for both sides of a change that leaves the first block as it was.
const Unchanged = Look(Format) << (markBits + 1)

// Kind returns the sort of content.
func (l Look) Kind() Kind { return Kind(l >> (markBits + 1)) }

// dense content has noise after its start, as compressed formats do.
func (l Look) dense() bool { return l&denseBit != 0 }

func (l Look) mark() uint64 { return uint64(l & (denseBit - 1)) }

func (l Look) middle() uint64 { return uint64(l&(noiseBit-1)) >> 32 }

func (l Look) endsWithTrailer() bool { return l.Kind() == Format && l&trailerBit != 0 }

// variesInLength reports compressed content, which changes its length when it is made anew.
// Textures and EXR frames may be compressed at a fixed rate.
func (l Look) variesInLength() bool {
	magic := string(binary.BigEndian.AppendUint32(nil, uint32(l)))
	return l.Kind() == Format && l.dense() && magic != "DDS " && magic != "v/1\x01"
}

// readable content shows what it is.
func (l Look) readable() bool { return l.Kind() == Text || l.Kind() == Format }

// resembles reports whether two contents could be versions of one file.
func (l Look) resembles(other Look) bool {
	a, b := l.mark(), other.mark()
	if l.Kind() == Text && other.Kind() == Text {
		return 2*bits.OnesCount64(a&b) >= bits.OnesCount64(a|b)
	}
	return l.Kind() == other.Kind() && uint32(a) == uint32(b)
}

// LookAt judges a block by about 3 KiB of it.
func LookAt(block []byte) Look {
	n := min(len(block), window)
	start, middle, end := block[:n], block[(len(block)-n)/2:][:n], block[len(block)-n:]
	kind, mark := Data, uint64(binary.BigEndian.Uint32(append(start[:min(n, 4):min(n, 4)], 0, 0, 0, 0)))
	switch magic := magicOf(start); {
	case magic != "":
		kind, mark = Format, uint64(binary.BigEndian.Uint32([]byte(magic+"\x00\x00")))|ending(magic, end)
	case isNoise(start), isArmoredNoise(start):
		kind = Noise
	case isText(start) && isText(middle) && isText(end) && !isSignal(start, middle, end):
		kind, mark = Text, sketch(withoutNumbers(block[:min(len(block), sketched)]))
	case !slices.ContainsFunc(block, func(b byte) bool { return b != 0 }):
		kind = Blank
	}
	if kind == Format || kind == Data {
		mark |= uint64(crc32.ChecksumIEEE(middle)>>6) << 32
	}
	if len(block) > 2*window && isNoise(middle) {
		mark |= denseBit
	}
	return Look(uint64(kind)<<(markBits+1) | mark)
}

// magics begin the formats that can pass for noise, and the commonest others. One that is
// missing is still known from its own earlier revision, by its first four bytes.
var magics = []string{
	"\x89PNG", "\xff\xd8\xff", "GIF8", "RIFF", "II*\x00", "MM\x00*", "8BPS", "v/1\x01", "\xff\x0a", "DDS ", "glTF", "BLENDER",
	"%PDF", "PK\x03\x04", "\x1f\x8b\x08", "\x28\xb5\x2f\xfd", "\xfd7zXZ", "BZh", "\x04\x22\x4d\x18", "7z\xbc\xaf", "Rar!",
	"\x78\x01", "\x78\x5e", "\x78\x9c", "\x78\xda", "PACK\x00", "wOFF", "wOF2", "OggS", "fLaC", "ID3", "\xff\xfb", "\x1a\x45\xdf\xa3",
	"\x7fELF", "MZ\x90", "\xca\xfe\xba\xbe", "\xcf\xfa\xed\xfe", "SQLite format", "\xff\xfe", "\xfe\xff",
}

var trailers = map[string]string{"\x89PNG": "IEND", "\xff\xd8\xff": "\xff\xd9", "%PDF": "%%EOF", "PK\x03\x04": "PK\x05\x06"}

func ending(magic string, end []byte) uint64 {
	if trailer, known := trailers[magic]; known && bytes.Contains(end, []byte(trailer)) {
		return trailerBit
	} else if isNoise(end) {
		return noiseBit
	}
	return 0
}

func magicOf(start []byte) string {
	if len(start) >= 8 && string(start[4:8]) == "ftyp" {
		return "ftyp"
	}
	if i := slices.IndexFunc(magics, func(m string) bool { return len(start) >= len(m) && string(start[:len(m)]) == m }); i >= 0 {
		return magics[i]
	}
	return ""
}

// isText allows a third of the bytes to be in an unknown encoding.
func isText(sample []byte) bool {
	controls, invalid := 0, 0
	for rest := sample; len(rest) > 0; {
		r, size := utf8.DecodeRune(rest)
		switch rest = rest[size:]; {
		case r == utf8.RuneError:
			invalid++
		case r < ' ' && (r < '\t' || r > '\r') && r != '\x1b':
			controls++
		}
	}
	return controls*64 <= len(sample) && invalid*3 <= len(sample)
}

// isSignal tells pixels and other measurements from text, when they happen to lie in its range:
// they take many values, each about as often as the next, and letters do not.
func isSignal(samples ...[]byte) bool {
	const fewestValues = 24
	var counts [256]int
	for _, sample := range samples {
		for _, b := range sample {
			counts[b]++
		}
	}
	values, total, steps := 0, 0, 0
	for b, n := range counts[:utf8.RuneSelf] {
		values, total, steps = values+min(n, 1), total+n, steps+max(n-counts[b+1], counts[b+1]-n)
	}
	return len(samples[0]) == window && values >= fewestValues && 2*steps < total
}

// isNoise reports whether a sample could be random bytes.
func isNoise(sample []byte) bool {
	const shortest = 16
	return len(sample) >= shortest && isEven(sample, 256) && !isText(sample)
}

// isArmoredNoise knows random bytes in base64 or hexadecimal, from a length that no checksum has.
func isArmoredNoise(sample []byte) bool {
	const shortest = 160
	if len(sample) < shortest || bytes.ContainsFunc(sample, func(r rune) bool { return !inBase64(r) }) {
		return false
	}
	sample = bytes.ReplaceAll(sample, []byte("\n"), nil)
	return isEven(sample, 64) || isEven(sample, 16) && !bytes.ContainsFunc(sample, func(r rune) bool { return r > 'f' || r > 'F' && r < 'a' })
}

func inBase64(r rune) bool {
	return r >= '/' && r <= '9' || r >= 'A' && r <= 'Z' || r >= 'a' && r <= 'z' || r == '+' || r == '=' || r == '\n'
}

// isEven reports whether a sample could be a uniform draw from so many symbols, by the chi-squared test.
// Ciphertext passes. Grainy pixels and floats, which only use many values, do not.
// One symbol far above its share, such as a short header's zeros, is enough to fail.
func isEven(sample []byte, symbols float64) bool {
	const deviations = 5
	var counts [256]int
	squares, most := 0, 0
	for _, b := range sample {
		squares += 2*counts[b] + 1
		counts[b]++
		most = max(most, counts[b])
	}
	n := float64(len(sample))
	mean := n / symbols
	return float64(squares)/mean-n < symbols+deviations*math.Sqrt(2*symbols) && float64(most) <= mean+deviations*math.Sqrt(mean)+4
}

// withoutNumbers blanks digits and long hexadecimal runs, such as checksums. They differ wholly between like texts.
func withoutNumbers(text []byte) []byte {
	const shortest = 16
	text = bytes.Clone(text)
	run := 0
	for i, b := range text {
		if run++; (b < '0' || b > '9') && (b|0x20 < 'a' || b|0x20 > 'f') {
			run = 0
		} else if run >= shortest {
			clear(text[i+1-shortest : i+1])
		} else if b <= '9' {
			text[i] = 0
		}
	}
	return text
}

// sketch gives each run of three bytes a vote on one bit, so that like texts get like bits.
func sketch(text []byte) (mark uint64) {
	var votes [markBits]int
	run := uint32(0)
	for _, b := range text {
		run = run<<8&0xffff00 | uint32(b)
		hash := uint64(run) * 0x9e3779b97f4a7c15
		hash = (hash ^ hash>>32) * 0x9e3779b97f4a7c15
		votes[(hash>>32)*markBits>>32] += int(hash>>31&1)*2 - 1
	}
	for i, vote := range votes {
		if vote > 0 {
			mark |= 1 << i
		}
	}
	return mark
}
