package weblink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func FuzzALinkIsNamedByItsAddressWhateverFollows(f *testing.F) {
	f.Add("a/s/b?download#c")
	f.Fuzz(func(t *testing.T, text string) {
		const secret = "abcdefghijklmnopqrstuvwx27"
		name, _ := NameIn("https://front" + Prefix + secret + "/" + text)
		require.Equal(t, NameOf(secret), name)
		if name, found := NameIn(text); found {
			again, _ := NameIn(name)
			require.Equal(t, name, again)
		}
	})
}

func FuzzALifeIsReadAsItIsSpelt(f *testing.F) {
	for _, life := range []time.Duration{ForGood, 90 * time.Second, 36 * time.Hour, 365 * day} {
		f.Add(int64(life))
	}
	f.Fuzz(func(t *testing.T, ns int64) {
		if life, err := ParseLife(Spell(time.Duration(ns))); ns < 0 {
			require.Error(t, err)
		} else {
			require.Equal(t, time.Duration(ns), life)
		}
	})
}
