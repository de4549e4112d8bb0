package content

import (
	"crypto/rand"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/disk"
)

const benchFileSize = 256 << 20

func realStore(b *testing.B) *Store {
	dir, err := disk.Open(b.TempDir())
	require.NoError(b, err)
	store, _, err := Open(Config{Disk: dir, Random: rand.Reader})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, store.Close()) })
	return store
}

func writeFile(b *testing.B, s *Store, size int, chunk []byte) *Version {
	d, err := s.Create(someName)
	for at := 0; at < size && err == nil; at += len(chunk) {
		chunk[0]++
		err = d.WriteAt(b.Context(), chunk, int64(at))
	}
	require.NoError(b, err)
	v, err := d.Seal()
	require.NoError(b, err)
	return v
}

func BenchmarkWrite(b *testing.B) {
	for _, size := range []int{pageSize, 1 << 20} {
		chunk := make([]byte, size)
		rand.Read(chunk)
		b.Run(fmt.Sprint("recorded/", size), func(b *testing.B) {
			s := realStore(b)
			b.SetBytes(benchFileSize)
			for b.Loop() {
				writeFile(b, s, benchFileSize, chunk).Close()
			}
		})
		b.Run(fmt.Sprint("native/", size), func(b *testing.B) {
			b.SetBytes(benchFileSize)
			for b.Loop() {
				file, err := os.CreateTemp(b.TempDir(), "")
				for at := 0; at < benchFileSize && err == nil; at += size {
					_, err = file.Write(chunk)
				}
				require.NoError(b, err)
				require.NoError(b, file.Close())
			}
		})
	}
}

func BenchmarkSmallFile(b *testing.B) {
	s, chunk := realStore(b), make([]byte, pageSize)
	b.ReportAllocs()
	for b.Loop() {
		writeFile(b, s, len(chunk), chunk).Close()
	}
}

// BenchmarkEdit times a 4 KiB edit of a large file until its patch can be sent.
func BenchmarkEdit(b *testing.B) {
	s, chunk := realStore(b), make([]byte, 1<<20)
	rand.Read(chunk)
	base := writeFile(b, s, benchFileSize, chunk)
	for block := 0; b.Loop(); block = (block + 1) % (benchFileSize / blockSize) {
		d, err := s.Edit(someName, base)
		require.NoError(b, err)
		require.NoError(b, d.WriteAt(b.Context(), chunk[:pageSize], blockStart(block)+100))
		v, err := d.Seal()
		require.NoError(b, err)
		patch, err := v.Patch(b.Context(), block)
		require.NoError(b, err)
		require.NotNil(b, patch)
		v.Close()
	}
}
