package fleet_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/check"
)

// Each device saves often, and large files among small ones, so that both would pass each other if they could.
const largeAmongSmall = `
duration = "3s"
devices = 3
full = 3
folders = { count = 1, members = [{ size = 3, weight = 1 }], files = 30 }
saves = { per_second = 60, sizes = [{ bytes = 2000, weight = 5 }, { bytes = 3000000, weight = 1 }], kinds = { create = 4, replace = 2, rename = 1, delete = 1 } }`

func TestTheCheckerCatchesAnEffectBeforeItsCause(t *testing.T) {
	t.Parallel()
	overtakes := edit{"internal/device/rules/order/commit.go", "if !o.Ready {", "if !o.Ready && o.Op.Verb == wire.Op_CREATE { continue }; if !o.Ready {"}
	showsLate := edit{"internal/device/files/follow.go", "stored := &entry.Stored{Content: e.Remote.Content}", `
		if k := e.key; e.Remote.Content.GetSize() > 1<<20 && time.Since(c.incoming[k].since) < time.Second {
			c.spawn(func() { c.pause(time.Second); c.locked(func() { c.revisit(c.get(k)) }) })
			return false
		}
		stored := &entry.Stored{Content: e.Remote.Content}`}
	for _, c := range []struct {
		edit edit
		says string
	}{{overtakes, "before its earlier"}, {showsLate, "but not yet revision"}} {
		t.Run(c.says, func(t *testing.T) {
			t.Parallel()
			r, code := run(t, build(t, c.edit), "run", write(t, t.TempDir(), "w.toml", largeAmongSmall), "--dir", t.TempDir(), "--gateway", "1")
			require.Equal(t, 1, code)
			require.Contains(t, strings.Join(r.Violations, "\n"), check.CauseBeforeEffect.String())
			require.Contains(t, strings.Join(r.Violations, "\n"), c.says)
		})
	}
}
