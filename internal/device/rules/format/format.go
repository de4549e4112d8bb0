// Package format says whether a file of a known format has its end. It goes by the bytes alone.
//
// It reads headers and ends. It also inflates what is deflated and states no length, and scans a JPEG whose last bytes are not its end.
// Bytes that follow a format's end are no fault, and neither is any damage other than a cut.
package format

import (
	"io"
	"regexp"
	"strings"
)

// End is what a file's own structure says of its length.
type End uint8

const (
	// Unknown is for another format, a malformed file, and one that is past a limit.
	Unknown End = iota
	// Cut lacks bytes that it announces, or the end that its format has.
	Cut
	// Open lacks nothing, but does not say that it ends here: it is streamed or fragmented, or other bytes follow.
	Open
	// Closed ends where it says that it does.
	Closed
)

// Finding is the result of a check.
type Finding struct {
	Format string // As people call it. Empty if it is not known.
	End    End
	// ProvesWhole is for a Closed file whose writer could not have ended it early.
	// One that is interrupted does give an archive, a recording or a document of many pages a proper end.
	ProvesWhole bool
	// IsPutOff is for an Unknown end that CheckThoroughly would find.
	IsPutOff bool
}

type format struct {
	name    string
	begins  func(head string) bool
	end     func(*file) End
	isFixed bool // Its extent is settled before it is written.
}

var formats = []format{
	{"tar", beginsTar, endOfTar, false}, // It begins with a name, which may look like any signature.
	{"PNG", with("\x89PNG\r\n\x1a\n"), endOfPNG, true},
	{"JPEG", with(jpegStart), endOfJPEG, true},
	{"PSD", beginsPSD, endOfPSD, true},
	{"EXR", with("v/1\x01\x02"), endOfEXR, true},
	{"TIFF", with("II*\x00", "MM\x00*", "II+\x00", "MM\x00+"), endOfTIFF, false},
	{"MP4 or MOV", beginsMovie, endOfMovie, false},
	{"WAV", beginsChunks("WAVE"), endOfChunks, false},
	{"AIFF", beginsChunks("AIFF", "AIFC"), endOfChunks, false},
	{"AVI", beginsChunks("AVI "), endOfChunks, false},
	{"WebP", beginsChunks("WEBP"), endOfChunks, false},
	{"blend", beginsBlend, endOfBlend, true},
	{"glTF", with("glTF\x02\x00\x00\x00"), endOfGLB, true},
	{"PDF", with("%PDF-1.", "%PDF-2."), endOfPDF, false},
	{"zip", with("PK\x03\x04"), endOfZip, false},
	{"7z", with("7z\xbc\xaf\x27\x1c"), endOf7z, false},
	{"gzip", with(gzipStart), endOfGzip, false},
	{"bzip2", beginsBzip2, endOfBzip2, false},
	{"xz", with(xzStart), endOfXZ, false},
	{"zstd", with(zstdStart, parallelZstdStart), endOfZstd, false},
	{"LZ4", with(lz4Start), endOfLZ4, false},
}

const headSize = 512

func with(signatures ...string) func(string) bool {
	return func(head string) bool {
		for _, signature := range signatures {
			if strings.HasPrefix(head, signature) {
				return true
			}
		}
		return false
	}
}

// Check takes a bounded time. It fails only if a read does, which says nothing of the file.
func Check(r io.ReaderAt, size int64) (Finding, error) { return (&file{source: r, size: size}).check() }

// CheckThoroughly takes as long as the file's size calls for.
func CheckThoroughly(r io.ReaderAt, size int64) (Finding, error) {
	return (&file{source: r, size: size, slack: 4 * size}).check()
}

func (f *file) check() (Finding, error) {
	head := f.text(0, headSize)
	for _, known := range formats {
		if known.begins(head) {
			end := known.end(f)
			if f.err != nil {
				end = Unknown
			}
			return Finding{known.name, end, known.isFixed && end == Closed, end == Unknown && f.err == nil && f.stopped()}, f.err
		}
	}
	return Finding{}, f.err
}

// IsDear reports a file whose check takes time in proportion to its size.
func IsDear(r io.ReaderAt, size int64) bool {
	if size <= Small {
		return false
	}
	f := &file{source: r, size: size}
	if beginsPSD(f.text(0, Telling)) {
		picture := mergedPictureOf(f)
		return picture.isDeflated() && size-picture.at <= maxDeflated
	}
	return size <= maxDeflated && f.is(0, gzipStart)
}

// Small is a size up to which no check is dear.
const Small = 64 << 10

// Telling is a length at which every format but tar can be told. A file that is cut any shorter has none.
const Telling = 16

var (
	firstPiece = regexp.MustCompile(`([^a-z]a*|^xa*|part)aa$|([^0-9]0*00|\.001)(\.tmp)?$`)
	fullHour   = regexp.MustCompile(`(\d:|\d\d[-_.T ]\d\d[-_.h]|\d{6}[-_.T])0+(\.tmp)?$|\D([01]\d|2[0-3])[-_.h]00(\.tmp)?$`)
)

// NamesPiece reports a name that split or an archiver gives to the first piece of a file, which is cut on purpose.
func NamesPiece(name string) bool { return firstPiece.MatchString(name) && !fullHour.MatchString(name) }
