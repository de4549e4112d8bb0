package apps

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASyncedFileThatIsStillOpenComesBackFromACrashMarked(t *testing.T) {
	need(t, "python3")
	for closed, isMarked := range map[string]bool{"os.dup(f)": true, "f": false} {
		t.Run(closed, func(t *testing.T) {
			bed, a, b := pair(t)
			sh(t, a, fmt.Sprintf(`python3 -c 'import os
f = os.open("doc", os.O_WRONLY | os.O_CREAT); os.chdir("/"); os.write(f, b"text"); os.fsync(f); os.close(%s); os.kill(%d, 9)'`, closed, bed.PID("dev1")))
			bed.Kill("dev1")
			bed.Restart("dev1")
			bed.Sync()
			if isMarked && len(contents(t, b)) == 0 {
				require.Equal(t, 1, a.Status().Held+a.Status().Quarantined, "the client had the time to take the close back")
				return
			}
			require.Equal(t, "text", b.Read("doc"))
			require.Equal(t, isMarked, markOn(b, "doc") != "")
		})
	}
}
