package apps

import (
	"errors"
	"os"
	"testing"

	"vouch/internal/testbed"
	"vouch/internal/testbed/known"
)

func TestAProducerThatDiedBeforeItsSubshellStartedTheWriterLeavesNoUnmarkedFile(t *testing.T) {
	if os.Geteuid() != 0 || testbed.AsUser() || lackedWithConnector() != 0 {
		t.Skip("without the process connector the file is marked, however its producer ended")
	}
	bed, a, b := pair(t)
	a.Write("dump", goodText)
	bed.Sync()
	sh(t, a, `set +e +o pipefail; sh -c 'echo half; echo $$ >$OUTSIDE/id; kill -9 $$' |
		(until [ -s $OUTSIDE/id ] && [ ! -e /proc/$(<$OUTSIDE/id) ]; do sleep 0.01; done; cat >dump; true)`)
	bed.Sync()
	var fault error
	if b.Read("dump") != goodText && markOn(b, "dump") == "" {
		fault = errors.New("half a dump left in silence")
	}
	known.Fails(t, "left in silence", fault)
}
