package sharehost

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPackageHasItsModuleWhereverItIsUnpacked(t *testing.T) {
	root := t.TempDir()
	program, module := root+"/usr/bin/vouch", root+"/usr/lib/vouch/samba/vouch.so"
	require.Equal(t, "/usr/lib/vouch/samba/vouch.so", PackagedModule(program))
	require.NoError(t, os.MkdirAll(filepath.Dir(module), 0o700))
	require.NoError(t, os.WriteFile(module, nil, 0o600))
	require.Equal(t, module, PackagedModule(program))
}
