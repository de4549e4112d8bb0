package format

import (
	"compress/gzip"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALargeGzipIsPutOffAndThenToldWholeOrCut(t *testing.T) {
	const header, end = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\x03", "\x01\x00\x00\xff\xff"
	archive := header + strings.Repeat("\x00\xff\xff\x00\x00"+strings.Repeat("x", 0xffff), 513) + end + "\x9c\x25\xe0\x02\xff\xfd\x00\x02"
	quick, err := Check(strings.NewReader(archive), int64(len(archive)))
	require.NoError(t, err)
	require.Equal(t, Finding{Format: "gzip", IsPutOff: true}, quick)
	for size, want := range map[int]End{len(archive): Closed, len(archive) - 1: Cut} {
		found, err := CheckThoroughly(strings.NewReader(archive), int64(size))
		require.NoError(t, err)
		require.Equal(t, Finding{Format: "gzip", End: want}, found)
	}
}

// holed is a file that is zeros after its start, and that fails a check which reads far into them.
type holed string

func (h holed) ReadAt(p []byte, offset int64) (int, error) {
	if offset > int64(len(h))+4*maxZeros {
		return 0, errLimit
	}
	clear(p)
	copy(p, h[min(offset, int64(len(h))):])
	return len(p), nil
}

func TestAGzipInReservedRoomIsCutWhereItsHoleBegins(t *testing.T) {
	var archive strings.Builder
	w := gzip.NewWriter(&archive)
	for i := range 100_000 {
		_, _ = fmt.Fprintln(w, i)
	}
	require.NoError(t, w.Close())
	for start, want := range map[string]End{archive.String()[:archive.Len()/2]: Cut, archive.String(): Open} {
		found, err := CheckThoroughly(holed(start), 16<<30)
		require.NoError(t, err)
		require.Equal(t, Finding{Format: "gzip", End: want}, found)
	}
}

func TestAGzipOfZerosHasNoHole(t *testing.T) {
	for _, level := range []int{gzip.NoCompression, gzip.HuffmanOnly, gzip.BestSpeed} {
		var archive strings.Builder
		w, _ := gzip.NewWriterLevel(&archive, level)
		_, _ = w.Write(make([]byte, 8<<20))
		require.NoError(t, w.Close())
		require.Equal(t, Closed, checkThoroughly(t, archive.String()).End, level)
	}
}
