package e2e

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/health"
	"vouch/internal/testbed"
)

func TestAStopIsDiscardedAndUndoneInTheConsole(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	bed.RunAdmin("folder", "threshold", "shared", "3").OK()
	for i := range 8 {
		bed.Device(1).Write(fmt.Sprint(i/2, "/", i), "good")
	}
	before := bed.RequireSame()
	for i := range 4 {
		require.NoError(t, os.RemoveAll(bed.Device(2).Path(fmt.Sprint(i))))
		bed.Device(2).WaitOrBrake()
	}
	counted(t, bed, health.Braked, 1)

	address, password, _ := startConsole(t, bed)
	b := startBrowser(t)
	b.logIn(address, password)
	b.shows(`dev2 is stopped by the brake in "shared"`)
	b.visit(click(".banner a"))
	b.keep("braked")
	require.Contains(t, b.visit(click("#freeze")), "Thaw")
	require.Contains(t, b.visit(click("#thaw")), "Freeze")
	require.Contains(t, b.visit(click("button.discard")), "restored")
	b.visit(click("#apply"))
	require.Equal(t, before, bed.RequireSame())
	counted(t, bed, health.Braked, 0)
	counted(t, bed, health.Frozen, 0)
}
