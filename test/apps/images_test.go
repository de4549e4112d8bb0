package apps

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestADiskImageThatIsMountedInTurnKeepsEveryFile(t *testing.T) {
	if _, err := exec.LookPath("mkfs.ext4"); err != nil || os.Geteuid() != 0 {
		t.Skip("loop devices need root, and e2fsprogs")
	}
	const turns = 12
	bed, a, b := pair(t)
	volume := t.TempDir()
	mounted := func(d testbed.Device, script string) string {
		return sh(t, d, fmt.Sprintf(`mount -o loop image %[1]s; (cd %[1]s; %s) || true; umount %[1]s; while [ -n "$(losetup -j image)" ]; do sleep 0.1; done`, volume, script))
	}
	sh(t, a, "truncate -s 16M image; mkfs.ext4 -q image")
	for turn := range turns {
		bed.Sync()
		mounted([]testbed.Device{a, b}[turn%2], fmt.Sprintf("echo work > turn%d", turn))
	}
	bed.Sync()
	require.NotContains(t, sh(t, a, "ls"), "conflict")
	require.Empty(t, append(a.Status().Problems, b.Status().Problems...))
	sh(t, a, "e2fsck -fn image")
	require.Contains(t, mounted(a, "ls turn* | wc -l"), fmt.Sprint(turns))
}
