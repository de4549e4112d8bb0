package apps

import (
	"errors"
	"os"
	"testing"

	"vouch/internal/testbed/known"
)

func TestAnOldKernelForgetsHowAWriterEnded(t *testing.T) {
	need(t, "gcc", "perl")
	if os.Geteuid() != 0 {
		t.Skip("taking rights from the client needs root")
	}
	bed, a, b := pair(t)
	a.Write("doc", goodText)
	bed.Sync()
	bed.Shutdown("dev1")
	bed.RestartUnder("dev1", buildOldKernel(t, 1))
	a.Wait()
	sh(t, a, `perl -MPOSIX -e 'open F, ">doc"; print F "half"; close F; _exit 130' || true`)
	bed.Sync()
	var fault error
	if b.Read("doc") != goodText {
		fault = errors.New("half a file was published")
	}
	known.Races(t, "half a file", fault)
}
