package files_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/finished"
	"vouch/internal/sim/faultdisk"
)

func TestALateHoldLosesNoOtherSaveThatIsQueued(t *testing.T) {
	discard := func(a *member, name string) { require.NoError(a.t, a.Discard(a.full(name))) }
	for name, c := range map[string]struct {
		offline func(a, b *member)
		want    []string
	}{
		"discarded":           {func(a, _ *member) { discard(a, "doc") }, []string{"second"}},
		"discarded and saved": {func(a, _ *member) { discard(a, "doc"); a.write("doc", "third") }, []string{"second", "third"}},
		"saved anew":          {func(a, _ *member) { a.write("doc", "third") }, []string{"third"}},
		"replaced":            {func(a, _ *member) { a.replace("doc", "third") }, []string{"third"}},
		"deleted":             {func(a, _ *member) { a.remove("doc") }, nil},
		"moved":               {func(a, _ *member) { a.rename("doc", "other") }, []string{"second"}},
		"in a power cut":      {func(a, _ *member) { a.cutPower(faultdisk.LoseAny); a.start() }, []string{"second"}},
		"raced":               {func(_, b *member) { b.write("doc", "theirs"); b.wait() }, []string{"second", "theirs"}},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				a.write("doc", "first")
				settle(a, b)
				a.disconnect()
				a.write("doc", "second")
				writer := a.program()
				writer.write("doc", "half")
				time.Sleep(30 * time.Second)
				fates.Store(writer.process, finished.ExitedWith(1))
				time.Sleep(time.Minute)
				c.offline(a, b)
				a.connect()
				settle(a, b)
				require.ElementsMatch(t, c.want, slices.Collect(maps.Values(b.tree())), s.story())
				require.Contains(t, s.contents(), "second")
				require.NotContains(t, s.contents(), "half")
			})
		})
	}
}
