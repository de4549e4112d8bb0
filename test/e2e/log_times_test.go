package e2e

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestARewindToTheTimeThatLogShowsKeepsThatRevision(t *testing.T) {
	t.Parallel()
	d := testbed.Start(t, 1).Device(1)
	d.Write("draft.txt", "good")
	d.Wait()
	shown := regexp.MustCompile(`\d{4}-\d\d-\d\d [\d:.]+`).FindString(d.Run("log", d.Path("draft.txt")).OK())
	d.Write("draft.txt", "worse")
	d.Wait()
	d.Run("rewind", d.Path("."), "--to", shown, "--yes").OK()
	d.Wait()
	require.Equal(t, "good", d.Read("draft.txt"))
}
