package config

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

type settings struct {
	Name  string   `toml:"name"`
	Grace Duration `toml:"grace"`
	Cache Size     `toml:"cache"`
}

func TestAFileAsEditorsSaveItReadsLikeACleanOne(t *testing.T) {
	const text = "name = \"Zoë\"\r\ngrace = \"90s\"\r\ncache = \"2 GiB\""
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	require.NoError(t, err)
	for _, saved := range []string{text, "\ufeff" + text, wide} {
		var got settings
		require.NoError(t, Parse([]byte(saved), &got))
		require.Equal(t, settings{"Zoë", Duration{90 * time.Second}, Size{2 << 30}}, got)
	}
}

func TestAMistakeIsNamed(t *testing.T) {
	for text, want := range map[string]string{
		"\nnmae = 1":          `line 2: unknown key "nmae"`,
		`grace = "soon"`:      `"soon"`,
		`cache = "1,5 GiB"`:   "ambiguous",
		`cache = 512`:         "give a unit",
		`cache = "0.5"`:       "give a unit",
		`cache = "10 Mb"`:     "Mbit for megabits",
		`grace = "999999d"`:   "not a duration",
		`grace = "1d-1h"`:     "not a duration",
		`name = “typeset”`:    "line 1",
		`cache = "plenty"`:    "not a size",
		"name = \"Zo\xeb\"\n": "UTF-8",
	} {
		require.ErrorContains(t, Parse([]byte(text), &settings{}), want)
	}
}

func TestUnits(t *testing.T) {
	for text, want := range map[string]settings{
		`cache = 0`:         {},
		`cache = 2000000`:   {Cache: Size{2_000_000}},
		`cache = "200 B"`:   {Cache: Size{200}},
		`cache = "10 MB"`:   {Cache: Size{10_000_000}},
		`cache = "10 Mbit"`: {Cache: Size{1_250_000}},
		`grace = "7d"`:      {Grace: Duration{168 * time.Hour}},
		`grace = "1.5d30m"`: {Grace: Duration{36*time.Hour + 30*time.Minute}},
	} {
		var got settings
		require.NoError(t, Parse([]byte(text), &got), text)
		require.Equal(t, want, got, text)
	}
}

func TestAPathThatWasMeantOtherwiseIsRefused(t *testing.T) {
	for _, path := range []string{"~/vouch", "$HOME/vouch", " /srv/vouch", "/srv/vouch ", "s3://bucket/vouch", "nas:/backups", "me@nas:backups"} {
		require.ErrorContains(t, CheckDirectory("data", path), "give a full local path", path)
	}
	for _, path := range []string{"", "data", "/srv/my disk", "./~/vouch/", "/srv/vouch /", "./s3://bucket/", "backup-2027-01-08T14:30/vouch", "/mnt/a:/b"} {
		require.NoError(t, CheckDirectory("data", path))
	}
}
