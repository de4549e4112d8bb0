package ignore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRulesBeneathADirectoryMatchWhatTheyDidFromAbove(t *testing.T) {
	paths := []string{"x", "x.key", "a", "b", "a/x", "b/x", "b/x.key", "b/c/x", "c/b/x", "a/b/x.md"}
	for _, text := range []string{
		"a/*", "/a/b/*\n!/a/b/*.md", "a/**", "a/**/x", "**/b/*", "/*/b/", "*.key\n!b/x.key", "/[!c]/x  ", "# a/x", "a/", "/a/b", "/c/*",
	} {
		rules, err := Parse([]byte(text))
		require.NoError(t, err)
		for _, directory := range []string{"a", "a/b", "c/a"} {
			beneath := Of(rules.Beneath(directory))
			for _, path := range paths {
				for _, isDir := range []bool{false, true} {
					require.Equal(t, rules.Match(directory+"/"+path, isDir), beneath.Match(path, isDir), "%q, %s, %s", text, directory, path)
				}
			}
		}
	}
}
