package login

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestWhichWipesStopALogin(t *testing.T) {
	own, other := []byte("own"), []byte("other")
	ordered, done := &wire.Wipe{Key: own, OrderedNs: 1}, &wire.Wipe{Key: own, OrderedNs: 1, Report: &wire.WipeReport{}}
	for name, c := range map[string]struct {
		proven, listed []byte
		wipe           *wire.Wipe
		stops          bool
	}{
		"its own":                     {own, own, ordered, true},
		"its own, once it is done":    {own, own, done, false},
		"of its key before a restore": {other, own, ordered, true},
		"an earlier key's, repeated":  {other, own, &wire.Wipe{Key: own, OrderedNs: 1, PredatesRestore: true}, false},
		"a predecessor's":             {other, other, ordered, false},
	} {
		user := &wire.PartyDetail{Devices: []*wire.Device{{Name: "laptop", PublicKey: c.listed, Revoked: true}}}
		_, _, err := chooseDevice(user, former{"laptop", [][]byte{c.proven}, []*wire.Wipe{c.wipe}}, "stem")
		require.Equal(t, c.stops, err != nil, name)
	}
}
