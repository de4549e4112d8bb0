package apps

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDoctorSaysWhenTheClientCannotHearHowProgramsEnd(t *testing.T) {
	need(t, "unshare")
	if os.Geteuid() != 0 {
		t.Skip("a network namespace takes root")
	}
	bed, a, _ := pair(t)
	bed.Shutdown("dev1")
	bed.RestartUnder("dev1", "unshare", "--net") // The connector serves only the first.
	eventually(t, "the device is back", func() bool { return a.Run("status").Code == 0 })
	require.Contains(t, a.Run("doctor").Stdout, "how programs end")
}
