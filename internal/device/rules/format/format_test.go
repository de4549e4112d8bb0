package format

import (
	"bytes"
	"encoding/binary"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

func check(t testing.TB, data string) Finding {
	found, err := Check(strings.NewReader(data), int64(len(data)))
	require.NoError(t, err)
	return found
}

func zeros(n int) string { return strings.Repeat("\x00", n) }

// samples are what testdata/make.sh made, and small models of other files. Blender's smallest scene is too large to keep.
func samples(t testing.TB) map[string]string {
	found := map[string]string{
		"64.blend":    "BLENDER-v304" + "DATA\x04" + zeros(19) + "mesh" + "ENDB" + zeros(20),
		"32.blend":    "BLENDER_V249" + "DATA\x00\x00\x00\x04" + zeros(12) + "mesh" + "ENDB" + zeros(16),
		"large.blend": "BLENDER17-01v0500" + "DATA" + zeros(12) + "\x04" + zeros(15) + "mesh" + "ENDB" + zeros(28),
		"scene.glb":   "glTF\x02\x00\x00\x00\x18\x00\x00\x00\x04\x00\x00\x00JSON{}  ",
	}
	scene := found["64.blend"]
	found["blender.zst"] = frameOf(t, scene[:40]) + frameOf(t, scene[40:]) + "\x5e\x2a\x4d\x18\x09" + zeros(8) + "\xb1\xea\x92\x8f"
	found["deflated.psd"], found["channels.psd"] = deflatedPSD(t, 8, zeros(3*64)), deflatedPSD(t, 8, zeros(64), zeros(64), zeros(64))
	found["exif.tiff"] = tiffNamingExifAt(endOfPixels) + lastExif
	paths, _ := filepath.Glob("testdata/samples/*")
	require.NotEmpty(t, paths)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		found[filepath.Base(path)] = string(data)
	}
	return found
}

func TestWhatProgramsWriteHasItsEndWhateverFollows(t *testing.T) {
	for name, data := range samples(t) {
		want := Closed
		if strings.HasPrefix(name, "open-") {
			want = Open
		}
		require.Equal(t, want, check(t, data).End, name)
		for _, trailer := range []string{"\n", "\x00", "TAG" + zeros(125), zeros(1 << 20), strings.Repeat("<p>served in 3 ms</p>\n", 4000)} {
			require.GreaterOrEqual(t, check(t, data+trailer).End, Open, "%s with %.9q", name, trailer)
		}
	}
}

func TestEveryCutIsFound(t *testing.T) {
	for name, data := range samples(t) {
		var missed []int
		for size := Telling; size < len(data); size++ {
			if check(t, data[:size]).End != Cut {
				missed = append(missed, size)
			}
		}
		allowed := 0
		switch {
		case strings.Contains(name, "fragmented"):
			allowed = 4 * 8 // Between fragments, or in the first eight bytes of one.
		case strings.HasPrefix(name, "open-"):
			continue
		case strings.HasSuffix(name, ".pdf"), name == "sox.wav", name == "bgzip.gz":
			allowed = 1 // A last newline, padding, or an empty member.
		case name == "exif.tiff":
			allowed = 2 + 4 // Just before a directory, which a whole file may name and lack, or in the last one's empty link.
		case name == "gnu.tar":
			allowed = 265 - Telling + 1 // Before its signature, or between its two last blocks.
		}
		require.LessOrEqual(t, len(missed), allowed, "%s of %d bytes: %v", name, len(data), missed)
	}
}

func TestRoomThatWasNeverFilledIsNoEnd(t *testing.T) {
	all := samples(t)
	for _, name := range strings.Fields("ffmpeg.png ffmpeg.jpg ffmpeg.mp4 64.blend ghostscript.pdf info.zip gzip.gz bzip2.bz2 xz.xz") {
		data := all[name]
		require.Equal(t, Cut, check(t, data[:len(data)/3]+zeros(len(data)-len(data)/3)).End, name)
	}
}

func TestJoinedFilesEndWithTheirLast(t *testing.T) {
	all := samples(t)
	for _, name := range strings.Fields("gzip.gz bzip2.bz2 xz.xz zstd.zst lz4.lz4 ffmpeg.jpg ffmpeg.avi") {
		data := all[name]
		require.Equal(t, Closed, check(t, data+data).End, name)
		require.Equal(t, Cut, check(t, data+data[:len(data)/2]).End, name)
	}
	require.Equal(t, Open, check(t, all["thumbnail.jpg"]+strings.Repeat(all["prores.mov"], 200)).End, "a motion photo")
	const update = "9 0 obj\n<<>>\nendobj\nxref\n9 1\n0000002000 00000 n \ntrailer\n<<>>\nstartxref\n2020\n%%EOF"
	for size := 1; size <= len(update); size++ {
		require.Equal(t, size < len(update), check(t, all["ghostscript.pdf"]+update[:size]).End == Cut, update[:size])
	}
}

// frameOf compresses as Blender does.
func frameOf(t testing.TB, part string, more ...zstd.EOption) string {
	encoder, err := zstd.NewWriter(nil, append([]zstd.EOption{zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithSingleSegment(true)}, more...)...)
	require.NoError(t, err)
	return string(encoder.EncodeAll([]byte(part), nil))
}

func TestAnArchiveOfScenesNeedsNoTableOfFrames(t *testing.T) {
	scene := samples(t)["64.blend"]
	checked := frameOf(t, scene, zstd.WithEncoderCRC(true))
	for _, archive := range []string{frameOf(t, scene), checked, checked + checked, frameOf(t, "BLENDER is a program")} {
		require.Equal(t, Closed, check(t, archive).End)
	}
}

func TestOnlyAFixedExtentProvesASaveWhole(t *testing.T) {
	for name, data := range samples(t) {
		isFixed := slices.Contains(strings.Fields(".png .apng .jpg .psd .psb .exr .blend .glb"), filepath.Ext(name))
		require.Equal(t, isFixed, check(t, data).ProvesWhole, name)
		require.False(t, check(t, data+"more").ProvesWhole, name)
	}
}

func TestTextHasNoFormat(t *testing.T) {
	for _, text := range []string{
		"", "The free software that we use", "Use moov atoms first, always", "The mdat box is where samples are", "BLENDER is a program",
		"RIFF and raff", "%PDF-like", "BZh, he said", "FORM 1040 instructions", strings.Repeat(" ", 256) + "mustard",
	} {
		require.Equal(t, Finding{}, check(t, text), text)
	}
}

func TestFirstPiecesAreToldByName(t *testing.T) {
	for _, name := range strings.Fields("xaa x00 a.zip.001 a.7z.001.tmp a.tar.gz.aa a.tgz.partaa a.part-aaa a.part00") {
		require.True(t, NamesPiece(name), name)
	}
	for _, name := range strings.Fields("a.png frame.001.exr take100 sanaa") {
		require.False(t, NamesPiece(name), name)
	}
}

// endless is a head, and then a pattern for ever.
type endless struct {
	head, pattern string
	read          int64
	failsAt       int64
}

func (e *endless) ReadAt(p []byte, offset int64) (int, error) {
	if e.read += int64(len(p)); e.failsAt > 0 && offset >= e.failsAt {
		return 0, io.ErrClosedPipe
	}
	for n := copy(p, e.head[min(offset, int64(len(e.head))):]); n < len(p); {
		n += copy(p[n:], e.pattern[(offset+int64(n-len(e.head)))%int64(len(e.pattern)):])
	}
	return len(p), nil
}

func TestAFailedReadIsNoEvidence(t *testing.T) {
	found, err := Check(&endless{head: "%PDF-1.7", pattern: "text", failsAt: pageSize}, 1<<20)
	require.ErrorIs(t, err, io.ErrClosedPipe)
	require.Equal(t, Unknown, found.End)
}

func TestHostileFilesCostABoundedAmount(t *testing.T) {
	for head, pattern := range map[string]string{
		"\x89PNG\r\n\x1a\n":                                "\x00\x00\x00\x00IDAT....",
		jpegStart:                                          "\xff",
		"8BPS\x00\x01" + zeros(7) + "8\x00\x04":            "\x00",
		"v/1\x01\x02\x10\x00\x00":                          "a\x00b" + zeros(6),
		"II+\x00\x08\x00\x00\x00\x10" + zeros(10) + "\x01": "\x00",
		"II*\x00\x08" + zeros(5) + "\x08":                  "\x00",
		"\x00\x00\x00\x08ftyp":                             "\x00\x00\x00\x08free",
		"RIFF\x04\x00\x00\x00WAVE":                         "RIFF" + zeros(4),
		"BLENDER-v300":                                     "DATA" + zeros(20),
		deflatedPSD(t, 8):                                  "\x78\x9c\x03\x00\x00\x00\x00\x01",
		"":                                                 silentTar(t, 1)[:1536],
		"II+\x00\x08\x00\x00\x00\x10" + zeros(11) + "\x01" + zeros(3): "\x69\x87\x10\x00\x01" + zeros(11) + "\x80" + zeros(3),
		"%PDF-1.7":                "\x00",
		"PK\x03\x04":              "PK\x05\x06",
		zstdStart + "\x00\x00":    "\x08\x00\x00a",
		lz4Start + "\x40\x40\x00": "\x01\x00\x00\x00a",
	} {
		source := &endless{head: head, pattern: strings.Repeat(pattern, pageSize)}
		_, err := Check(source, 1<<40)
		require.NoError(t, err)
		require.LessOrEqual(t, source.read, int64(maxRead+1<<20), "%q", head)
	}
}

func TestGzipIsInflatedOnlySoFar(t *testing.T) {
	var member bytes.Buffer
	w := gzip.NewWriter(&member)
	_, _ = w.Write(make([]byte, 1<<20))
	require.NoError(t, w.Close())
	require.Equal(t, Unknown, check(t, strings.Repeat(member.String(), maxInflated>>20+1)).End)
	large := &endless{pattern: member.String()}
	found, _ := Check(large, maxDeflated+1)
	require.Equal(t, Unknown, found.End)
	require.EqualValues(t, pageSize, large.read)
}

func TestALengthThatCountsItsHeaderIsNoCut(t *testing.T) {
	sound := []byte(samples(t)["ffmpeg.wav"])
	binary.LittleEndian.PutUint32(sound[4:], uint32(len(sound)))
	require.Equal(t, Open, check(t, string(sound)).End)
}

func FuzzCheck(f *testing.F) {
	for _, data := range samples(f) {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data string) {
		found := check(t, data) // A read outside the file would fail.
		require.True(t, found.Format != "" || found.End == Unknown)
		require.True(t, found.End == Closed || !found.ProvesWhole)
		if !found.IsPutOff && len(data) < pageSize {
			require.Equal(t, found, checkThoroughly(t, data))
		}
	})
}
