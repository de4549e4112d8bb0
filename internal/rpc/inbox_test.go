package rpc

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

type ragged struct{ io.Reader }

func (r ragged) Read(b []byte) (int, error) { return r.Reader.Read(b[:min(len(b), anySize())]) }

func anySize() int { return 1 + rand.N(1<<rand.N(17)) }

func TestReadsEndAtEveryRecordAndLoseNothing(t *testing.T) {
	var stream []byte
	ends := map[int]bool{}
	for range 2000 {
		length := min(anySize()-1, recordBytes)
		stream = binary.BigEndian.AppendUint16(append(stream, 23, 3, 3), uint16(length))
		for range length {
			stream = append(stream, byte(rand.Int()))
		}
		ends[len(stream)] = true
	}
	var in inbox
	var got []byte
	for from := (ragged{bytes.NewReader(stream)}); ; {
		in.readAhead = rand.N(4) == 0
		b := make([]byte, anySize())
		n, err := in.read(from, b)
		got = append(got, b[:n]...)
		delete(ends, len(got))
		if err != nil {
			require.ErrorIs(t, err, io.EOF)
			break
		}
	}
	require.True(t, bytes.Equal(stream, got))
	require.Empty(t, ends)
	require.Nil(t, in.borrowed)
}
