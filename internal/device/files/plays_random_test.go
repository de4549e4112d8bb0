package files_test

import (
	"math/rand/v2"
	"testing"
)

// detours put the unread content behind a path that the program knows, without touching the file that it read.
// Each is tried on a file of the colleague's, and on one that another program wrote on the program's own device.
var detours = []string{
	"mv d f;mv e d", "x d e", "mv d/A d/C;mv e/A d/A", "x d/A e/A", "mv e/A d/A",
	"sl e l.tmp;mv l.tmp l", "rm l;s;sl e l", "rm l;mv e l", "rm d/A;sl ../e/A d/A", "mv d f;sl e d",
}

func TestRandomPlaysAfterADetourDestroyNothingUnread(t *testing.T) {
	eachOfSeeds(t, 200, func(t *testing.T, s *servers, random *rand.Rand) {
		author := []string{"u e/A;", "u e/A|"}[random.IntN(2)]
		requireUnreadKept(t, s, author+detours[random.IntN(len(detours))]+"|"+drawSteps(random))
	})
}
