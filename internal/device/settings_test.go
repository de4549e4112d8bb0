package device

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSettingsErrorsNameTheCause(t *testing.T) {
	state := t.TempDir()
	_, err := LoadSettings(state)
	require.ErrorIs(t, err, ErrNotEnrolled)
	load := func(text string) (Settings, error) {
		require.NoError(t, os.WriteFile(filepath.Join(state, SettingsFile), []byte(text), 0o600))
		return LoadSettings(state)
	}
	const gateways = "gateways = ['127.0.0.1:1']\r\n"
	const good = gateways + "mount = '/mnt/vouch/'\r\n"
	settings, err := load("\ufeff" + good + "upload_limit = '2 MiB'")
	require.NoError(t, err)
	require.Equal(t, "/mnt/vouch", settings.Mount)
	require.EqualValues(t, 2<<20, settings.UploadLimit.Bytes)
	for text, cause := range map[string]string{
		good + "uplaod_limit = '1 MiB'":          "uplaod_limit",
		good + "upload_limit = '5'":              "give a unit",
		good + "version = 2":                     "version 2",
		"mount = '/mnt'":                         "gateways",
		gateways + "mount = '~/Vouch'":           "absolute",
		gateways + "mount = '" + state + "/mnt'": "inside one another",
	} {
		_, err := load(text)
		require.ErrorContains(t, err, cause)
	}
}
