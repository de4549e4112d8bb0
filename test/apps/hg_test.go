package apps

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHgStatusDoesNotBeatAColleaguesCommit(t *testing.T) {
	need(t, "hg")
	bed, a, b := pair(t)
	const commit = "hg commit -q --addremove -u ana -m work"
	sh(t, a, "hg init . && echo one >a && "+commit)
	bed.Sync()
	offline(a)
	for _, look := range []string{"status", "-R . st", "diff", "--config ui.quiet=1 summary", "id"} {
		require.Empty(t, sh(t, b, "touch -d \"$RANDOM seconds ago yesterday\" a && hg "+look+" >/dev/null && hg status"), look)
	}
	b.Wait()
	sh(t, a, "echo two >b && "+commit)
	online(a)
	for name := range settle(t, bed) {
		require.NotContains(t, name, "conflict")
	}
	require.Equal(t, "? c", sh(t, b, "echo three >c && hg status"))
	require.Equal(t, "a\nb\nc", sh(t, b, commit+" && hg files -r tip"))
}
