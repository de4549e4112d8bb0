package known

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/vfs"
)

func FuzzAnyLedgerKeepsANewNameOrSaysThatItCannot(f *testing.F) {
	f.Add([]byte{2, byte(plainName), 1})
	f.Add([]byte{2, byte(plainName), 0xff, 0xff})
	path := filepath.Join(f.TempDir(), "ledger")
	f.Fuzz(func(t *testing.T, records []byte) {
		data := make([]byte, growth)
		copy(data[headerSize:], records)
		require.NoError(t, os.WriteFile(path, data, 0o600))
		l, err := Open(path, 0)
		require.NoError(t, err)
		defer l.Close()
		files := l.Files()
		l.Found(vfs.Root, "new", vfs.Attr{Node: 7}, 1)
		require.True(t, slices.ContainsFunc(l.Names(), func(n Name) bool { return n.Node == 7 && n.Name == "new" }) || l.Incomplete)
		require.ElementsMatch(t, files, l.Files())
	})
}
