package decisions

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func FuzzAPageIsReadOnlyAsItWasNamed(f *testing.F) {
	body, _ := (&wire.Decisions{Last: 1, All: []*wire.Decision{{TimeNs: 1}}}).MarshalVT()
	f.Add(body, uint(3))
	kept := Copy{Home: f.TempDir(), Cluster: []byte("ours")}
	require.NoError(f, os.Mkdir(kept.path(""), 0o700))
	f.Fuzz(func(t *testing.T, body []byte, flip uint) {
		data, want := slices.Concat([]byte(header), kept.Cluster, body), new(wire.Decisions)
		name := nameOf(1, data)
		defer os.Remove(kept.path(name))
		require.NoError(t, os.WriteFile(kept.path(name), data, 0o600))
		page, err := kept.page(name)
		require.Equal(t, want.UnmarshalVT(body) == nil, err == nil)
		require.True(t, err != nil || page.EqualVT(want))

		data[flip%uint(len(data))] ^= 1
		require.NoError(t, os.WriteFile(kept.path(name), data, 0o600))
		_, err = kept.page(name)
		require.ErrorIs(t, err, ErrDamaged)
	})
}
