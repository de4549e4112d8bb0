package apps

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/known"
)

func TestAnEditorThatHasOnlyReadAListedFileKeepsOthersOut(t *testing.T) {
	bed, a, b := pair(t)
	sh(t, a, "echo '*.psd' >.vouchlocks; echo first >cover.psd")
	bed.Sync()
	_, err := os.ReadFile(a.Path("cover.psd"))
	require.NoError(t, err)
	var fault error
	if shell(t, b.Path("."), "echo theirs >cover.psd").Run() == nil {
		fault = errors.New("a colleague could save it")
	}
	known.Fails(t, "could save it", fault)
}
