package ignore

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

const sample = "*.log\n!keep.log\n# note\n\nbuild/\n!build/kept\n/top\ndocs/**/draft\n.*ignore\n!Thumbs.db\ncafé\n"

func requireSampleRules(t *testing.T, rules *Rules) {
	t.Helper()
	for _, path := range []string{"a.log", "x/a.log", "build/a", "x/build/a", "build/kept", "top", "docs/a/b/draft", "café", "x/.a.txt.swp"} {
		require.True(t, rules.Match(path, false), path)
	}
	for _, path := range []string{"keep.log", "build", "x/top", "draft", "# note", FileName, "Thumbs.db"} {
		require.False(t, rules.Match(path, false), path)
	}
	require.True(t, rules.Match("build", true))
}

func TestRulesReadAlikeHoweverSaved(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(sample)
	require.NoError(t, err)
	for name, text := range map[string]string{
		"plain": sample, "bom": "\ufeff" + sample, "utf16": utf16,
		"crlf": strings.ReplaceAll(sample, "\n", "\r\n"), "cr": strings.ReplaceAll(sample, "\n", "\r"),
	} {
		t.Run(name, func(t *testing.T) {
			rules, err := Parse([]byte(text))
			require.NoError(t, err)
			requireSampleRules(t, rules)
		})
	}
}

func TestDefaultsCoverOnlySwapAndLockFiles(t *testing.T) {
	var rules *Rules
	for _, path := range []string{".a.md.swp", "d/.a.md.swo", ".#a.md", "#a.md#", ".~lock.a.odt#", "~$a.docx"} {
		require.True(t, rules.Match(path, false), path)
	}
	for _, path := range []string{"movie.swf", "a.tmp", "Cargo.lock", ".git/index", "#1 hit.mp3"} {
		require.False(t, rules.Match(path, false), path)
	}
}

func TestUnreadableRulesNameTheCause(t *testing.T) {
	_, err := Parse([]byte("a\x00\n\x00"))
	require.ErrorContains(t, err, "UTF-16")
	_, err = Parse(make([]byte, MaxBytes+1))
	require.ErrorContains(t, err, "limit")
}
