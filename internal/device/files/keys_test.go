package files_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoTwoTablesShareALetter(t *testing.T) {
	sources, err := filepath.Glob("*.go")
	require.NoError(t, err)
	declaration, names := regexp.MustCompile(`(\w+(?:, \w+)*) +table = ('.'(?:, '.')*)`), map[string]string{}
	for _, source := range sources {
		text, err := os.ReadFile(source)
		require.NoError(t, err)
		for _, found := range declaration.FindAllStringSubmatch(string(text), -1) {
			for i, name := range strings.Split(found[1], ", ") {
				letter := found[2][len("'x', ")*i+1:][:1]
				require.Empty(t, names[letter], "it has the letter of %s", name)
				names[letter] = name
			}
		}
	}
	require.Equal(t, "folderTable", names["f"])
}
