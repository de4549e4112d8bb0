package login

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestWhichStateMayReturnAsADevice(t *testing.T) {
	own, other := []byte("own"), []byte("other")
	ordered, done := []*wire.Wipe{{Key: own, OrderedNs: 1}}, []*wire.Wipe{{Key: own, OrderedNs: 1, Report: &wire.WipeReport{}}}
	for name, c := range map[string]struct {
		was    former
		device *wire.Device
		may    bool
	}{
		"its own":                     {former{key: own}, &wire.Device{PublicKey: own}, true},
		"after a failed login":        {former{key: own}, &wire.Device{FormerKey: own}, true},
		"a revoked replacement":       {former{key: own}, &wire.Device{PublicKey: other, Revoked: true}, false},
		"an invited replacement":      {former{key: own}, &wire.Device{}, false},
		"keyless":                     {former{}, &wire.Device{PublicKey: own}, false},
		"keyless and revoked":         {former{}, &wire.Device{PublicKey: own, Revoked: true}, true},
		"keyless, to escape a wipe":   {former{wipes: ordered}, &wire.Device{PublicKey: own, Revoked: true}, false},
		"after its wipe":              {former{key: own, wipes: done}, &wire.Device{PublicKey: own, Revoked: true}, true},
		"beside a predecessor's wipe": {former{key: other, wipes: ordered}, &wire.Device{PublicKey: other}, true},
	} {
		require.Equal(t, c.may, c.was.mayReturnAs(c.device) == nil, name)
	}
}
