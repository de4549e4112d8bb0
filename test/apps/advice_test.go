package apps

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

// advised has b replace a's doc unread, and returns the commands that a's status then gives.
func advised(t *testing.T) (bed *testbed.Bed, a, b testbed.Device, keep, undo []string) {
	t.Helper()
	bed, a, b = pair(t)
	sh(t, a, `echo first >doc`)
	bed.Sync()
	sh(t, b, `echo second >doc`)
	bed.Sync()
	found := regexp.MustCompile("`vouch (restore [^`]*)`.*`vouch (accept [^`]*)`").FindStringSubmatch(a.Status().Problems[0].Message)
	return bed, a, b, strings.Fields(found[2]), strings.Fields(found[1])
}

func TestKeepingAMarkedSavePublishesNoHeldFile(t *testing.T) {
	bed, a, b, keep, _ := advised(t)
	for _, command := range [][]string{keep, {"accept", "--marks", "shared"}} {
		sh(t, a, `cat doc >/dev/null; sh -c 'echo half; exit 143' >doc || true`)
		bed.Sync()
		a.Run(command...).OK()
		bed.Sync()
		require.Equal(t, map[string]string{"doc": "second\n"}, contents(t, b))
		require.Empty(t, doubtOn(b, "doc"))
		require.Equal(t, 1, a.Status().Held)
	}
}

func TestAdviceOnAMarkedSaveDoesNothingToALaterOne(t *testing.T) {
	bed, a, b, keep, undo := advised(t)
	sh(t, b, `echo third >>doc`)
	bed.Sync()
	for _, command := range [][]string{undo, keep} {
		require.Contains(t, a.Run(command...).Stderr, "has changed")
	}
	bed.Sync()
	require.Equal(t, "second\nthird\n", b.Read("doc"))
	require.NotEmpty(t, doubtOn(b, "doc"))
}
