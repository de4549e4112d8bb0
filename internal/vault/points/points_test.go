package points

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/vault"
	"vouch/internal/vault/bucket"
	"vouch/internal/wire"
)

// collect/simulation and package keeper test whole points.

func FuzzNames(f *testing.F) {
	f.Add(uint64(7), int64(1e18), ID{3, 5}.Name())
	f.Add(uint64(math.MaxUint64), int64(0), ID{3, 5}.horizon())
	f.Fuzz(func(t *testing.T, owner uint64, timeNs int64, name string) {
		id := ID{owner, timeNs & math.MaxInt64}
		point, _ := parsePoint(id.Name())
		horizon, _ := parseHorizon(id.horizon())
		require.Equal(t, []ID{id, id}, []ID{point, horizon})
		if other, ok := parsePoint(name); ok && other.Owner == id.Owner {
			require.Equal(t, other.before(id), id.Name() < name, "the newest is listed first")
		}
		if other, ok := parseHorizon(name); ok {
			require.Equal(t, other.before(id), name < id.horizon())
		}
	})
}

func FuzzNotes(f *testing.F) {
	encoded, _ := (&wire.Entries{Keys: [][]byte{{1}}, Values: [][]byte{{2}}, Absent: []bool{false}}).MarshalVT()
	f.Add(encoded)
	f.Add(encoded[:3])
	f.Fuzz(func(t *testing.T, raw []byte) {
		for _, packed := range [][]byte{raw, encoder().EncodeAll(raw, nil)} {
			var e wire.Entries
			if err := decode("note", packed, &e); err != nil {
				require.ErrorIs(t, err, vault.ErrDamaged)
			} else {
				require.True(t, len(e.Keys) == len(e.Values) && len(e.Keys) == len(e.Absent))
			}
		}
	})
}

func TestFindStepsOverAPointThatWasCutShort(t *testing.T) {
	place := t.TempDir()
	v, err := vault.Open(vault.NewKey(bucket.Address{Place: place}))
	require.NoError(t, err)
	for _, id := range []ID{{0, 10}, {0, 40}, {5, 20}, {5, 30}} {
		require.NoError(t, Store{v, id.Owner}.Publish(t.Context(), &wire.RestorePoint{TimeNs: id.TimeNs}))
	}
	require.NoError(t, os.Truncate(filepath.Join(place, ID{5, 30}.Name()), 20))
	find := func(timeNs int64) (ID, string) {
		p, skipped, err := Find(t.Context(), v, timeNs)
		if err != nil {
			return ID{}, err.Error()
		}
		return p.ID(), strings.Join(skipped, " ")
	}
	id, skipped := find(math.MaxInt64)
	require.Equal(t, []any{ID{5, 20}, ID{5, 30}.Name()}, []any{id, skipped})
	id, _ = find(15)
	require.Equal(t, ID{0, 10}, id)
	require.NoError(t, Store{v, 5}.SetHorizon(t.Context(), &wire.RestorePoint{TimeNs: 20}))
	_, said := find(15)
	require.Contains(t, said, "its oldest is of")
}
