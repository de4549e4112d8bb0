package files_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/device/rules/plan"
)

// tiedNames returns two names that have the same place in a listing.
func tiedNames() []string {
	seen := map[uint64]string{}
	for i := 0; ; i++ {
		name := string([]byte{0xc0 | byte(i&63), 0xc0 | byte(i>>6&63), 0xc0 | byte(i>>12&63)})
		if other, tied := seen[plan.CookieOf(name)]; tied {
			return []string{other, name}
		}
		seen[plan.CookieOf(name)] = name
	}
}

func TestAListingThatEndsBetweenTiedNamesGoesOn(t *testing.T) {
	for _, deletes := range []bool{false, true} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, names := s.join("a"), append(tiedNames(), "one", "two")
			for _, name := range names {
				a.write(name, "x")
			}
			top, err := a.Resolve("shared")
			require.NoError(t, err)
			var listed []string
			for after, more := uint64(0), true; more; {
				more = false
				require.NoError(t, a.ReadDir(top.Node, after, false, func(e files.DirEntry) bool {
					listed, after, more = append(listed, e.Name), e.Cookie, true
					return false
				}))
				if more && deletes {
					a.remove(listed[len(listed)-1])
				}
			}
			require.ElementsMatch(t, names, listed)
		})
	}
}
