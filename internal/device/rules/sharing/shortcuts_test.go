package sharing

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoShortcutPassesOverANameThatItsExpressionMatches(t *testing.T) {
	pieces := strings.Split(" a . - _ ~ @ 12 bak BAK baK backup old orig rej save tmp temp new vsctmp crswap ___jb_tmp___ a8Kq2z é", " ")
	for _, a := range pieces {
		for _, b := range pieces {
			for _, c := range pieces {
				name := "f" + a + b + c
				require.Equal(t, backup.MatchString(name), Original(name) != "", name)
				parts := drawn.FindStringSubmatch(name)
				require.Equal(t, parts != nil && !word.MatchString(parts[2]), Stem(name) != "", name)
			}
		}
	}
}
