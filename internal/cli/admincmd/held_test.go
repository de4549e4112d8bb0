package admincmd

import (
	"testing"

	"vouch/internal/testbed/known"
	"vouch/internal/wire"
)

func TestAHeldFileThatIsOnlyCountedCanBeNamed(t *testing.T) {
	list := &wire.HeldFiles{Count: 2, Files: []*wire.HeldFile{{Path: []byte("film/a")}}}
	_, _, err := heldChoice{tops: []string{"film/z"}, done: map[uint64]bool{}}.next(list)
	known.Fails(t, "lists no held file", err)
}
