package held

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzOnlyWholeImprintsAreRead(f *testing.F) {
	one := Imprints{{Size: 1, Sum: 2, Writer: 3}}.Encode()
	f.Add(one)
	f.Fuzz(func(t *testing.T, data []byte) {
		require.Equal(t, string(data[:len(data)-len(data)%len(one)]), string(DecodeImprints(data).Encode()))
	})
}
