package format

import (
	"archive/tar"
	"encoding/binary"
	"errors"
	"strings"
	"testing"

	"github.com/klauspost/compress/zlib"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

func TestAMembersZerosDoNotCloseATar(t *testing.T) {
	var data strings.Builder
	w := tar.NewWriter(&data)
	require.NoError(t, w.WriteHeader(&tar.Header{Name: "silence", Size: 8192}))
	_, _ = w.Write(make([]byte, 8192))
	for size := 512; size <= data.Len(); size += 512 {
		require.Equal(t, Cut, check(t, data.String()[:size]).End, size)
	}
	require.NoError(t, w.Close())
	require.Equal(t, Closed, check(t, data.String()).End)
}

func TestASceneThatPzstdPackedNeedsNoTable(t *testing.T) {
	encoder, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	scene, data := samples(t)["64.blend"], ""
	for _, part := range []string{scene[:20], scene[20:]} {
		frame := encoder.EncodeAll([]byte(part), nil)
		data += parallelZstdStart + string([]byte{byte(len(frame)), 0, 0, 0}) + string(frame)
	}
	require.Equal(t, Closed, check(t, data).End)
}

func TestAMinimizedPictureIsItsOwnIndex(t *testing.T) {
	const picture = "\x00\x00\x00\x10ftypmif3avif\x00\x00\x00\x0eminipixels"
	for size := Telling; size <= len(picture); size++ {
		require.Equal(t, size < len(picture), check(t, picture[:size]).End == Cut, size)
	}
}

func checkThoroughly(t testing.TB, data string) Finding {
	found, err := CheckThoroughly(strings.NewReader(data), int64(len(data)))
	require.NoError(t, err)
	return found
}

func silentTar(t testing.TB, members int) string {
	var data strings.Builder
	w := tar.NewWriter(&data)
	for range members {
		require.NoError(t, w.WriteHeader(&tar.Header{Name: "silence", Size: 1024}))
		_, _ = w.Write(make([]byte, 1024))
	}
	require.NoError(t, w.Close())
	return data.String()
}

func TestALongTarIsPutOffAndThenWalked(t *testing.T) {
	data := silentTar(t, 70)
	for size := 65 * 1536; size <= len(data); size += 512 {
		quick, isCut := check(t, data[:size]), size <= 70*1536
		require.True(t, quick.IsPutOff || isCut && quick.End == Cut, size)
		require.Equal(t, isCut, checkThoroughly(t, data[:size]).End == Cut, size)
	}
}

// deflatedPSD is a square of three channels, with a stream for each part of its pixels.
func deflatedPSD(t testing.TB, side uint32, parts ...string) string {
	var data strings.Builder
	data.WriteString("8BPS\x00\x01" + zeros(7) + "\x03" + strings.Repeat(string(binary.BigEndian.AppendUint32(nil, side)), 2) + "\x00\x08\x00\x03" + zeros(13) + "\x02")
	for _, part := range parts {
		w := zlib.NewWriter(&data)
		_, err := w.Write([]byte(part))
		require.NoError(t, errors.Join(err, w.Close()))
	}
	return data.String()
}

func TestADeflatedPSDHasTheBoundsOfGzip(t *testing.T) {
	const side, stored = 4096, "\x00\xff\xff\x00\x00"
	stump := deflatedPSD(t, side) + "\x78\x01" + strings.Repeat(stored+zeros(0xffff), 513)
	require.Equal(t, Finding{Format: "PSD", IsPutOff: true}, check(t, stump))
	require.Equal(t, Cut, checkThoroughly(t, stump).End)
	require.True(t, IsDear(strings.NewReader(stump), Small+1))
	require.False(t, IsDear(strings.NewReader(samples(t)["magick.psd"]+zeros(Small)), Small+1))
}

const (
	endOfPixels = 54
	// lastExif has a date, and then names the directory for interoperability.
	lastExif = "\x02\x00" + "\x03\x90\x02\x00\x14\x00\x00\x00\x54\x00\x00\x00" + "\x05\xa0\x04\x00\x01\x00\x00\x00\x68\x00\x00\x00" + "\x00\x00\x00\x00" +
		"2020:01:01 00:00:00\x00" + "\x01\x00" + "\x01\x00\x02\x00\x04\x00\x00\x00R98\x00" + "\x00\x00\x00\x00"
)

func tiffNamingExifAt(at byte) string {
	field := func(tag string, value byte) string {
		return tag + "\x04\x00\x01" + zeros(3) + string([]byte{value}) + zeros(3)
	}
	return "II*\x00\x08" + zeros(3) + "\x03\x00" + field("\x11\x01", endOfPixels-4) + field("\x17\x01", 4) + field("\x69\x87", at) + zeros(4) + "grey"
}

// Pillow writes these when it is given another file's tags.
func TestAWholeTIFFMayNameExifThatItLacks(t *testing.T) {
	for at := range byte(100) {
		require.Equal(t, Closed, check(t, tiffNamingExifAt(at)).End, at)
		require.Equal(t, Open, check(t, tiffNamingExifAt(at)+zeros(10)).End, at)
	}
}
