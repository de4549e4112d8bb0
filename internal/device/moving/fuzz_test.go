package moving

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzOnlyAWholeRecordIsRead(f *testing.F) {
	whole, _ := binary.Append(nil, binary.BigEndian, record{Folder: 1, Copy: 2, ArrivedNs: 3})
	f.Add(whole)
	f.Fuzz(func(t *testing.T, data []byte) {
		r, sound := decode(data)
		if require.Equal(t, len(data) >= len(whole), sound); sound {
			require.Equal(t, binary.BigEndian.Uint64(data[8:]), r.Copy)
		} else {
			require.Zero(t, r)
		}
	})
}
