package shellword_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/cli/cliutil"
	"vouch/internal/shellword"
)

func TestAPrintedWordIsPastedAsItsText(t *testing.T) {
	for _, text := range []string{"plain", "", "it's $(echo a) `echo b` \\n!", "é ☃", "new\nline\n", "\xffab\\", "\x1b[31m\u202e", "a\t'; echo b; '"} {
		pasted, err := exec.Command("bash", "-c", "printf %s "+cliutil.Text(shellword.Quote(text))).Output()
		require.NoError(t, err, "%q", text)
		require.Equal(t, text, string(pasted))
	}
}
