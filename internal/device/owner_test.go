package device

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStateWithoutItsIdentityIsGivenOnlyToItsOwner(t *testing.T) {
	state, ours, theirs := t.TempDir(), strings.Repeat("a", 64), strings.Repeat("b", 64)
	ana, ben, stranger := owner{1, ours, "ana", 0}, owner{1, ours, "ben", 0}, owner{1, theirs, "ana", 0}
	require.NoError(t, checkHeir(state, stranger), "it holds nothing yet")
	require.NoError(t, confirmOwner(state, ana))
	require.NoError(t, os.Mkdir(filepath.Join(state, "index"), 0o700))
	for _, check := range []func(string, owner) error{checkHeir, confirmOwner} {
		require.NoError(t, check(state, ana))
		require.ErrorContains(t, check(state, stranger), "of another cluster")
		require.ErrorContains(t, check(state, ben), "the device ana")
	}

	require.NoError(t, os.WriteFile(filepath.Join(state, ownerFile), nil, 0o600))
	require.ErrorContains(t, checkHeir(state, stranger), "nothing there says whose")
	require.NoError(t, confirmOwner(state, ana))
	require.NoError(t, checkHeir(state, ana))
}
