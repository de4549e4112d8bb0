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
		`name = “typeset”`:    "line 1",
		`cache = "plenty"`:    "not a size",
		"name = \"Zo\xeb\"\n": "UTF-8",
	} {
		require.ErrorContains(t, Parse([]byte(text), &settings{}), want)
	}
}
