package entry

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestABurstOfSavesStoresEqualXattrsOnce(t *testing.T) {
	const size = 10_000
	save := func(mtime int64, fill byte) *Stored {
		value := make([]byte, size)
		value[0] = fill
		return &Stored{Attributes: &wire.Attributes{Mode: 0o644, MtimeNs: mtime, Xattrs: []*wire.Xattr{{Name: []byte("user.a"), Value: value}}}}
	}
	e := &Entry{Earlier: []*Stored{{}, save(1, 1), save(2, 1), save(3, 1), save(4, 2), save(5, 2)}, Saved: save(6, 2)}
	before, encoded := e.CloneVT(), e.Encode()
	require.Less(t, len(encoded), 3*size)
	decoded, err := Decode(encoded)
	require.NoError(t, err)
	require.True(t, before.EqualVT(decoded))
	require.True(t, before.EqualVT(e))
}
