package apps

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestATimeLimitCountsOnlyAgainstACommandThatHasAnEnd(t *testing.T) {
	need(t, "timeout", "perl")
	const dump = `perl -e '$| = 1; print "half\n"; sleep 99'`
	jobs := []struct {
		script, output string // No output means that it must be held or marked.
	}{
		{`{ echo a; timeout 2 sleep 99 || true; echo b; } >$f`, "a\nb\n"},
		{`{ echo a; timeout 2 tail -n 1 -f log || true; echo b; } >$f`, "a\nline\nb\n"},
		{`timeout 2 tail -F log >$f`, "line\n"},
		{`{ echo a; timeout 2 ` + dump + ` || true; echo b; } >$f`, ""},
		{`{ timeout 2 sleep 99; timeout 2 ` + dump + `; echo b; } >$f`, ""},
		{`timeout 2 tail --pid=$$ -f log >$f`, ""},
		{`timeout 2 sh -c "tail --pid=$$ -f log & exec sleep 99" >$f`, ""},
		{`mkfifo $OUTSIDE/p; { seq 99999; sleep 3; } >$OUTSIDE/p & timeout 2 tail -n +2 $OUTSIDE/p >$f; wait`, ""},
	}
	bed, a, b := pair(t)
	b.Write("log", "line\n")
	for i := range jobs {
		a.Write(fmt.Sprint("f", i), goodText)
	}
	bed.Sync()
	for _, isHealthy := range []bool{true, false} { // What follows a held file may be marked as its marker.
		script := "set +e; "
		for i, job := range jobs {
			if isHealthy == (job.output != "") {
				script += fmt.Sprintf("f=f%d bash -c '%s; true' & ", i, strings.ReplaceAll(job.script, "'", `'\''`))
			}
		}
		sh(t, a, script+"wait")
		bed.Sync()
	}
	for i, job := range jobs {
		if file := fmt.Sprint("f", i); job.output == "" {
			assert.True(t, b.Read(file) == goodText || markOn(b, file) != "", job.script)
		} else {
			assert.Equal(t, job.output, b.Read(file), job.script)
			assert.Empty(t, markOn(b, file), job.script)
		}
	}
}
