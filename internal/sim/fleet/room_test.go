package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/disk"
)

func TestAMachineSaysWhatItLacks(t *testing.T) {
	ample := room{disk.Space{Total: 32 << 30, Free: 20 << 30, Files: 1e6, FreeFiles: 9e5}, 30 << 30}
	require.Empty(t, ample.shortages())
	require.Empty(t, room{}.shortages(), "nothing is known")
	tight := room{disk.Space{Total: 32 << 30, Free: 2 << 30, Files: 1e6, FreeFiles: 7}, 512 << 20}
	require.Equal(t, map[string]string{"memory": "512 MiB", "disk space": "2.0 GiB", "inodes": "7"}, tight.shortages())

	require.NoError(t, need{devices: 800, bytes: 9 << 30}.fitIn(ample))
	require.ErrorContains(t, need{devices: 800, bytes: 21 << 30}.fitIn(ample), "will store 21 GiB")
	require.ErrorContains(t, need{devices: 8000}.fitIn(ample), "of memory")
}
