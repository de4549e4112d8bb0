package apps

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestADownloaderThatRetriesOrKeepsNotesPublishesNoHalf(t *testing.T) {
	need(t, "wget", "aria2c", "python3")
	bed, a, b := pair(t)
	server, err := filepath.Abs("testdata/broken_download.py")
	require.NoError(t, err)
	sh(t, a, `export no_proxy=127.0.0.1
		wget -q --tries=2 $(python3 `+server+` half) || true
		aria2c -q --max-tries=1 -o aria $(python3 `+server+` half) || true`)
	bed.Sync()
	require.NoFileExists(t, b.Path("index.html"))
	require.NoFileExists(t, b.Path("aria"))
	require.Equal(t, "half", a.Read("index.html"))
}
