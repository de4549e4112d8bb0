package heap

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheProgramsUnchangedPagesAreReleased(t *testing.T) {
	mapping := func(head, anonymous, swap string) string {
		return head + "\nRss: 8 kB\nAnonymous: " + anonymous + " kB\nSwap: " + swap + " kB\nVmFlags: rd\n"
	}
	smaps := mapping("1000-2000 r-xp 0 fe:00 7   /opt/my vouch", "0", "0") +
		mapping("2000-3000 r--p 0 fe:00 7   /opt/my vouch", "4", "0") +
		mapping("3000-4000 r--p 0 fe:00 7   /opt/my vouch", "0", "4") +
		mapping("4000-5000 rw-p 0 fe:00 7   /opt/my vouch", "0", "0") +
		mapping("5000-6000 r--p 0 fe:00 8   /lib/libc.so", "0", "0") +
		mapping("6000-7000 ---p 0 00:00 0 ", "0", "0")
	require.Equal(t, []addressRange{{0x1000, 0x2000}}, unchangedRanges(smaps, "/opt/my vouch"))
	require.Empty(t, unchangedRanges(smaps, ""))
	releaseProgram() // This test goes on running from what it released.
}
