package format

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// oldTar has one member of 2 KiB, and no signature.
func oldTar(name string) string {
	header, sum := make([]byte, 512), 0
	copy(header, name)
	copy(header[124:], "00000004000\x0000000000000\x00        0")
	for _, b := range header {
		sum += int(b)
	}
	copy(header[148:], fmt.Sprintf("%06o\x00", sum))
	return string(header) + strings.Repeat("x", 2048) + zeros(1024)
}

func TestATarIsKnownByItsChecksumWhateverItsFirstName(t *testing.T) {
	for _, name := range []string{"footage", "./simdata/", "%PDF-1.txt"} {
		require.Equal(t, Finding{Format: "tar", End: Closed}, check(t, oldTar(name)), name)
		require.Equal(t, Finding{Format: "tar", End: Cut}, check(t, oldTar(name)[:1024]), name)
	}
}

func TestAStoredFilesEndIsNotAnXZs(t *testing.T) {
	whole := samples(t)["xz.xz"]
	require.Equal(t, Cut, check(t, whole[:40]+whole).End)
	require.Equal(t, Cut, check(t, whole[:40]+zeros(512)+whole+whole+"more").End)
	require.Equal(t, Closed, check(t, whole+zeros(512)+whole).End)
}

func TestAMotionPhotoNeedsAllOfItsFilm(t *testing.T) {
	for _, kind := range []string{"mpvd", "sefd"} {
		photo := samples(t)["ffmpeg.mp4"] + "\x00\x00\x00\x10" + kind + "the film"
		require.Equal(t, Closed, check(t, photo).End)
		require.Equal(t, Cut, check(t, photo[:len(photo)-1]).End)
	}
}

func TestSettingsForBlenderAreNoScene(t *testing.T) {
	require.Equal(t, Finding{}, check(t, "BLENDER_VERSION=4.2.1\n"))
}

func TestAResampledStreamHasNoLengthToMiss(t *testing.T) {
	sound := func(length, perSecond uint32) string {
		header := []byte("RIFF....WAVEfmt " + zeros(4000))
		binary.LittleEndian.PutUint32(header[4:], length)
		binary.LittleEndian.PutUint32(header[28:], perSecond)
		return string(header)
	}
	require.Equal(t, Open, check(t, sound(3946001236, 4*44100)).End)
	require.Equal(t, Open, check(t, sound(1431655800, 4*16000)).End)
	require.Equal(t, Cut, check(t, sound(4*44100*3600+36, 4*44100)).End)
}

func TestAFullHourNamesNoPiece(t *testing.T) {
	for _, name := range strings.Fields("db.gz.2027-01-09T03:00 site.tgz-2027-01-09_03-00 dump.20270109_0000 site.tgz-03-00 db.gz.Mon-03h00 db.gz.9Jan-23.00") {
		require.False(t, NamesPiece(name), name)
	}
	require.True(t, NamesPiece("film.mp4.00"))
	require.True(t, NamesPiece("shot010_00"))
}
