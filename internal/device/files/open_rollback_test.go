package files_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/known"
)

func TestOfflineWorkOutlastsServersThatAllWentBackUnannounced(t *testing.T) {
	var fault error
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "in the copy")
		a.wait()
		putBack := s.backUp()
		a.write("doc", "after the copy")
		a.wait()
		a.disconnect()
		a.write("doc", "offline")
		time.Sleep(time.Hour)
		putBack()
		a.emptyPages = 1 // Its queue leaves before it hears what the servers have.
		a.connect()
		time.Sleep(time.Minute)
		require.Contains(t, slices.Concat(contents(a.tree()), contents(a.keptAside())), "offline")
		if shown := a.tree(); shown["doc"] != "offline" {
			fault = fmt.Errorf("the offline edit lost its name: %v", shown)
		}
	})
	known.Races(t, "lost its name", fault)
}
