package mount

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyKernelsThatHeedNoticesRememberNamesForLong(t *testing.T) {
	for release, heeds := range map[string]bool{
		"6.1.0-40-amd64": true, "6.18.3": true, "6.19.14+deb13-amd64": false, "7.0.0-14-generic": false,
		"7.1-rc2": false, "7.2.0": true, "7.10.1": true,
	} {
		require.Equal(t, heeds, lifetimesOn(release).present == cacheFor, release)
	}
}
