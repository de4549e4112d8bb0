package weblink

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzALinksSecretIsFoundWhateverFollows(f *testing.F) {
	f.Add("a/s/b?download#c")
	f.Fuzz(func(t *testing.T, text string) {
		const want = "abcdefghijklmnopqrstuvwx27"
		secret, _ := SecretIn("https://front" + Prefix + want + "/" + text)
		require.Equal(t, want, secret)
		if secret, found := SecretIn(text); found {
			require.Len(t, secret, len(want))
			require.Contains(t, text, Prefix+secret)
		}
	})
}
