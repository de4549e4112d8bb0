package apps

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQuarantineRestoresOverNothingThatWouldBeLostOrMissed(t *testing.T) {
	bed, a, b := pair(t)
	sh(t, a, "echo '*.key' >.vouchignore; echo first >my.key; echo first >later")
	b.Write("earlier", "theirs")
	bed.Sync()
	sh(t, a, `for name in my.key later earlier; do
		python3 -c "import os; os.write(os.open('$name', os.O_WRONLY | os.O_TRUNC), b'half'); os.kill(os.getpid(), 9)" || true
	done`)
	eventually(t, "the torn saves are set aside", func() bool { return len(quarantine(a)) == 3 })
	ids := map[string]string{}
	for _, item := range quarantine(a) {
		ids[item.Path] = item.ID
	}
	a.Write("my.key", "a week of work")
	b.Write("later", "unread")
	sh(t, b, "chmod +x earlier")
	bed.Sync()
	bed.Shutdown("dev1")
	bed.Restart("dev1")
	bed.Sync()

	a.Run("quarantine", "restore", ids["shared/my.key"]).Fails(1, "no history")
	a.Run("quarantine", "restore", ids["shared/later"]).Fails(1, "dev2 has saved")
	require.Contains(t, a.Run("quarantine", "restore", ids["shared/earlier"]).Stderr, "replaces what dev2 saved")
	bed.Sync()
	require.Equal(t, []string{"a week of work", "unread", "half"}, []string{a.Read("my.key"), b.Read("later"), b.Read("earlier")})
}
