package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestTheWebsRulesWaitForTheLastMetadataServer(t *testing.T) {
	if *from == "" {
		t.Skip("-from names no released program")
	}
	t.Parallel()
	bed, upgrade := testbed.StartFrom(t, *from, 0)
	upgrade()
	setPolicy := func() testbed.Result { return bed.RunAdmin("folder", "sharing", "shared", "--by", "nobody") }
	for _, server := range bed.Servers[:3] {
		setPolicy().Fails(1, "upgraded")
		bed.Shutdown(server.Name)
		bed.Restart(server.Name)
		bed.AwaitReady(server.Name)
	}
	require.Eventually(t, func() bool { return setPolicy().Code == 0 }, testbed.Patience, 100*time.Millisecond)
}
