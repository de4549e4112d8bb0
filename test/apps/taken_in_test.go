package apps

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
	"vouch/internal/testbed/known"
)

// afterTakingIn has a script take a file in, and go on once a colleague has added to that. It returns what they all have.
func afterTakingIn(t *testing.T, commands string) map[string]string {
	bed, a, b := pair(t)
	if testbed.AsUser() {
		t.Skip("seeing a pipe takes the right to trace")
	}
	sh(t, a, "echo first >f")
	bed.Sync()
	script := startSession(t, a, "bash", "echo answered")
	script.do("v=$(cat f)")
	sh(t, b, "echo theirs >>f")
	bed.Sync()
	script.do(commands)
	bed.Sync()
	return contents(t, b)
}

func TestACountThroughAPipeBringsNoScriptUpToDate(t *testing.T) {
	files := afterTakingIn(t, `n=$(cat f | wc -l); echo "$v mine" >f`)
	var fault error
	if files["f"] != "first\ntheirs\n" {
		require.Equal(t, map[string]string{"f": "first mine\n"}, files)
		fault = errors.New("the colleague's line is in no file")
	}
	known.Fails(t, "in no file", fault)
}

func TestAScriptThatOnceTookAFileInMayReplaceItWithAnother(t *testing.T) {
	files := afterTakingIn(t, `echo template >$OUTSIDE/t; cat f >/dev/null; cp $OUTSIDE/t f`)
	var fault error
	if files["f"] != "template\n" {
		require.Len(t, files, 2)
		fault = errors.New("it made a conflict copy")
	}
	known.Fails(t, "conflict copy", fault)
}
