package apps

import (
	"errors"
	"testing"

	"vouch/internal/testbed/known"
)

func TestAnOldCopyThatIsRedirectedBackAfterANewerIsKeptBeside(t *testing.T) {
	var fault error
	const before, after = "set -m; cp d/f $OUTSIDE/old; echo mine >$OUTSIDE/old", "cp d/f $OUTSIDE/new; cat $OUTSIDE/old >d/f"
	if got := race(t, "mkdir d; echo first >d/f", before, after); got != keptBeside {
		fault = errors.New("all that is left is " + got)
	}
	known.Fails(t, "all that is left is "+replaced, fault)
}
