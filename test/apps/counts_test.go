package apps

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
	"vouch/internal/testbed/known"
)

func TestAScriptThatOnlyCountsAFileActsOnItsLatestCount(t *testing.T) {
	bed, a, b := pair(t)
	sh(t, a, "for f in rewritten deleted named; do echo first >$f; done")
	bed.Sync()
	count := `n=$(wc -l <rewritten); n=$(wc -l <deleted); n=$(wc -l named)`
	script := shell(t, a.Path("."), count+"; echo; read; "+count+"; echo mine >rewritten; rm deleted named")
	goOn, err := script.StdinPipe()
	require.NoError(t, err)
	said, err := script.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, script.Start())
	_, err = said.Read(make([]byte, 1))
	require.NoError(t, err)
	sh(t, b, "for f in rewritten deleted named; do echo theirs >>$f; done")
	bed.Sync()
	_, err = goOn.Write([]byte("\n"))
	require.NoError(t, err)
	require.NoError(t, script.Wait())
	files := settle(t, bed)
	if testbed.AsUser() && len(files) != 1 {
		known.Fails(t, "did not count", errors.New("a hidden script's latest count did not count"))
		return
	}
	require.Len(t, files, 1)
	require.Equal(t, "mine\n", b.Read("rewritten"))
}
