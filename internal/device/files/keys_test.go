package files_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoTwoTablesShareALetter(t *testing.T) {
	sources, err := filepath.Glob("*.go")
	require.NoError(t, err)
	declaration, names := regexp.MustCompile(`(\w+) +table = '(.)'`), map[string]string{}
	for _, source := range sources {
		text, err := os.ReadFile(source)
		require.NoError(t, err)
		for _, found := range declaration.FindAllStringSubmatch(string(text), -1) {
			require.Empty(t, names[found[2]], "it has the letter of %s", found[1])
			names[found[2]] = found[1]
		}
	}
	require.Equal(t, "folderTable", names["f"])
}
