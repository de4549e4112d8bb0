package faults

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
	"vouch/internal/wire"
)

func TestASiteGetsItsLargeFilesThroughAnUpgrade(t *testing.T) {
	if *from == "" {
		t.Skip("-from names no released program")
	}
	bed, upgrade := testbed.StartFrom(t, *from, 3)
	bed.RunAdmin("site", "add", "london", "--subnet", "127.0.0.0/8").OK()
	spreads := func(name string) {
		content := make([]byte, 2*wire.BlockSize)
		for i := range 2 { // An upgraded author, and one that is not.
			rand.Read(content)
			bed.Device(1+i).Write(name+rand.Text(), string(content))
		}
		bed.Sync()
		require.NotEmpty(t, bed.RequireSame())
	}
	upgrade()
	bed.Shutdown("dev1")
	bed.Restart("dev1")
	spreads("old servers")
	upgradeStopped(bed, func() {})
	spreads("new servers")
}
