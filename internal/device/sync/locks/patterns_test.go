package locks

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func TestPatternsReadAsPeopleSaveThem(t *testing.T) {
	const clean = "# Cannot be merged\n*.psd\nmodèles/\n!scratch.psd\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	require.NoError(t, err)
	for name, text := range map[string]string{
		"clean": clean, "UTF-16": utf16, "a mark": "\ufeff" + clean, "capitals": strings.ToUpper(clean),
		"Windows": strings.ReplaceAll(clean, "\n", "\r\n"), "old Mac": strings.ReplaceAll(clean, "\n", "\r"),
		"padded": strings.ReplaceAll(clean, "\n", " \t\n\n\u00a0 "),
	} {
		patterns, err := Parse([]byte(text))
		require.NoError(t, err, name)
		for path, want := range map[string]bool{"a.psd": true, "d/A.PSD": true, "mode\u0300les/x/y": true, "d/scratch.psd": false, "a.psd~": false} {
			require.Equal(t, want, patterns.Match(path), "%s: %s", name, path)
		}
	}
	_, err = Parse([]byte(utf16[2:]))
	require.ErrorContains(t, err, ".vouchlocks holds zero bytes")
	require.False(t, (*Patterns)(nil).Match("a.psd"))
}
