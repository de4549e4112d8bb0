package apps

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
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

func TestACountLetsNoScriptReplaceAnEditOfWhatItWrote(t *testing.T) {
	bed, a, b := pair(t)
	jobs := []struct {
		before, after string
		isKept        bool
	}{
		{`echo one >$f; n=$(wc -l <$f)`, `n=$(wc -l <$f)`, true},
		{`echo one >$f`, `n=$(wc -l <$f)`, true},
		{`echo one | sort >$f`, `n=$(wc -l $f)`, true},
		{`echo one >$f.tmp; mv $f.tmp $f; n=$(md5sum $f)`, `n=$(md5sum $f)`, true},
		{`echo one | timeout 99 tee $f >/dev/null`, `n=$(wc -l <$f)`, true},
		{`echo one >$f`, `n=$(wc -l <$f); n=$(wc -l <$f)`, true},
		{`echo one >$f; n=$(wc -l <$f)`, `v=$(cat $f)`, false},
		{`echo one >$f`, `v=$(sort <$f)`, false},
		{`echo one >$f`, `v=$(<$f)`, false},
		{`: >$f; n=$(wc -l <$f)`, `n=$(wc -l <$f)`, false},
	}
	var before, after string
	for i, job := range jobs {
		before += fmt.Sprintf("f=f%d; %s; ", i, job.before)
		after += fmt.Sprintf("f=f%d; %s; echo mine >$f; ", i, job.after)
	}
	script := shell(t, a.Path("."), before+"echo; read; "+after)
	goOn, err := script.StdinPipe()
	require.NoError(t, err)
	said, err := script.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, script.Start())
	_, err = said.Read(make([]byte, 1))
	require.NoError(t, err)
	bed.Sync()
	sh(t, b, "for f in f?; do echo theirs >>$f; done")
	bed.Sync()
	_, err = goOn.Write([]byte("\n"))
	require.NoError(t, err)
	require.NoError(t, script.Wait())
	bed.Sync()
	for i, job := range jobs {
		file := fmt.Sprint("f", i)
		if isKept := b.Read(file) != "mine\n"; !testbed.AsUser() {
			assert.Equal(t, job.isKept, isKept, job)
		} else if job.isKept { // A hidden shell is only presumed to take its commands' output in.
			assert.True(t, isKept || markOn(b, file) != "", job)
		}
	}
}
