package spelling

import (
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

var spellings = map[string]string{
	"Café: 1%E9 \ufffd\uf028": "Café: 1%E9 \ufffd\uf028",
	"caf\xe9":                 "caf\uefe9",
	"caf\uefe9":               "caf\uefee\uefbf\uefa9",
	"a\uf022":                 "a\uefef\uef80\uefa2",
	"\uefc3\uefa9/\xff":       "\uefc3\uefa9/\uefff",
}

func TestOnlyNamesThatAShareCannotCarryAreRespelled(t *testing.T) {
	for stored, shown := range spellings {
		require.Equal(t, shown, Shown(stored))
	}
}

func FuzzEachNameHasOneSpelling(f *testing.F) {
	for stored, shown := range spellings {
		f.Add(stored)
		f.Add(shown)
	}
	isCarried := func(name string) bool { return utf8.ValidString(name) && !strings.ContainsFunc(name, isReserved) }
	f.Fuzz(func(t *testing.T, name string) {
		require.True(t, isCarried(Shown(name)))
		require.Equal(t, name, Stored(Shown(name)))
		if isCarried(name) {
			require.Equal(t, name, Shown(Stored(name)))
		}
	})
}
