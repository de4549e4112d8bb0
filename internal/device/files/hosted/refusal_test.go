package hosted

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARefusalOutlastsOutagesAndRestarts(t *testing.T) {
	path := filepath.Join(t.TempDir(), "refused")
	r := LoadRefusal(path)
	for i, step := range []struct{ isConnected, isDenied, stands bool }{
		{}, {isDenied: true, stands: true}, {stands: true}, {isConnected: true}, {}, {isDenied: true, stands: true},
	} {
		r.Hear(step.isConnected, step.isDenied)
		require.Equal(t, step.stands, r.Stands(), i)
		require.Equal(t, step.stands, LoadRefusal(path).Stands(), i)
	}
}
