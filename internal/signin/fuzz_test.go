package signin

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzOnlyWhatWasSealedOpens(f *testing.F) {
	f.Add("label", []byte("value"))
	f.Fuzz(func(t *testing.T, label string, value []byte) {
		key, opened := make([]byte, KeySize), []byte{}
		sealed, err := Seal(key, label, value)
		require.NoError(t, err)
		require.False(t, Unseal(key, label, string(value), &opened) || Unseal(key, label+"x", sealed, &opened))
		require.True(t, Unseal(key, label, sealed, &opened))
		require.Equal(t, string(value), string(opened))
	})
}
