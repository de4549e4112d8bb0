package doubt

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestAColleaguesChoiceOfNameIsNoCommand(t *testing.T) {
	advice := Advice(&wire.Doubt{Reason: "it is cut", Before: make([]byte, wire.IDSize)}, "shared/$(rm a) b", "ab12")
	require.Contains(t, advice, "`vouch restore 'shared/$(rm a) b' --revision 000000000000 --if ab12`")
	require.Contains(t, advice, "`vouch accept 'shared/$(rm a) b' --if ab12`")
}

func TestEachReasonIsGivenOnce(t *testing.T) {
	require.Equal(t, "it is cut; it failed", With(With(With(nil, "it is cut"), "it failed"), "it is cut").Reason)
}
