package doubt

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPathInAdviceIsOneWordToAShell(t *testing.T) {
	for _, path := range []string{"shared/a.psd", "shared/a b", "shared/it's", "shared/$(echo x)", "shared/`echo x`;*", "shared/a\n", "shared/é!"} {
		word, err := exec.Command("sh", "-c", "printf '[%s]' "+forShell(path)).Output()
		require.NoError(t, err)
		require.Equal(t, "["+path+"]", string(word))
	}
}

func TestEachReasonIsGivenOnce(t *testing.T) {
	require.Equal(t, "it is cut; it failed", With(With(With(nil, "it is cut"), "it failed"), "it is cut").Reason)
}
