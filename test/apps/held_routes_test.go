package apps

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
	"vouch/internal/testbed/known"
)

func TestHeldTextThatLeavesTheMountComesBackHeldOrMarked(t *testing.T) {
	restart := func(bed *testbed.Bed, a testbed.Device) {
		bed.End(a.Name, syscall.SIGTERM)
		bed.Restart(a.Name)
		a.Wait()
	}
	discard := func(_ *testbed.Bed, a testbed.Device) { a.Run("discard", a.Path("held")).OK() }
	for name, route := range map[string]struct {
		out     string
		between func(*testbed.Bed, testbed.Device)
		back    string
		escapes bool
	}{
		"by other programs": {out: `cat held >$x`, back: `dd status=none if=$x of=doc`},
		"changed":           {out: `cp held $x; sed -i 1d $x`, back: `cp $x doc`},
		"after a restart":   {out: `cp held $x`, between: restart, back: `cp $x doc`},
		"after a discard":   {out: `cp held $x`, between: discard, back: `cp $x doc`},
		"encoded":           {out: `cp held $x`, back: `base32 $x >$x.32; cp $x.32 doc`, escapes: true},
	} {
		t.Run(name, func(t *testing.T) {
			bed, a, b := pair(t)
			outside := "x=" + t.TempDir() + "/x; "
			sh(t, a, `seq -f 'old line %g' 2000 | tee held >doc`)
			bed.Sync()
			good := b.Read("doc")
			sh(t, a, `perl -MPOSIX -e 'open F, ">held"; syswrite F, "word$_ of half a text\n" for 1..300; _exit 3' || true`)
			bed.Sync()
			require.Equal(t, 1, a.Status().Held)
			if sh(t, a, outside+route.out); route.between != nil {
				route.between(bed, a)
			}
			sh(t, a, outside+route.back)
			bed.Sync()
			var fault error
			if b.Read("doc") != good && markOn(b, "doc") == "" {
				fault = fmt.Errorf("%s, it left in silence", name)
			}
			if route.escapes {
				known.Fails(t, "in silence", fault)
			} else {
				require.NoError(t, fault)
			}
		})
	}
}
