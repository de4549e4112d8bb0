package held

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type countedReads struct {
	io.ReaderAt
	count int
}

func (r *countedReads) ReadAt(p []byte, at int64) (int, error) {
	r.count++
	return r.ReaderAt.ReadAt(p, at)
}

func TestAFileOfNoFormatIsReadOnce(t *testing.T) {
	for _, size := range []int{3, 4096, 1 << 20} {
		r := &countedReads{ReaderAt: strings.NewReader(strings.Repeat("x", size))}
		ShapeOf(r, int64(size))
		require.Equal(t, 1, r.count, size)
	}
}
