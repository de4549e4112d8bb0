package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"vouch/internal/wire"
)

func TestTheFoundingMapIsReadInEveryKnownFormat(t *testing.T) {
	dir, want := t.TempDir(), &wire.ClusterMap{Version: 1, Servers: []*wire.Server{{Name: "meta1"}}}
	load := func(text string) (*wire.ClusterMap, error) {
		require.NoError(t, os.WriteFile(filepath.Join(dir, foundingFile), []byte(text), 0o600))
		return loadFounding(dir)
	}
	require.NoError(t, SaveFounding(dir, want))
	got, err := loadFounding(dir)
	require.NoError(t, err)
	require.True(t, proto.Equal(want, got))

	got, err = load(`{"version":"1","servers":[{"name":"meta1"}]}`)
	require.NoError(t, err)
	require.True(t, proto.Equal(want, got))

	_, err = load(`{"format":3,"map":{}}`)
	require.ErrorContains(t, err, "format 3 is not one")
	_, err = load(`{"format":2}`)
	require.ErrorContains(t, err, foundingFile)
}
