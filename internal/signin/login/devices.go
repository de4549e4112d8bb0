package login

import (
	"bytes"
	"crypto/rand"
	"encoding/base32"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"vouch/internal/meta/control"
	"vouch/internal/wire"
)

// maxDevices bounds what one person can add to the cluster.
const maxDevices = 100

// maxKeys is a state's own, and one that awaits its certificate.
const maxKeys = 2

// former is the device that a state has been, if it has a name.
type former struct {
	name  string
	keys  [][]byte     // It has proved that it holds these.
	wipes []*wire.Wipe // Of all that have had the name.
}

// chooseDevice names the device of a person who has signed in.
func chooseDevice(user *wire.PartyDetail, was former, stem string) (name string, _ wire.Change_Keep, _ error) {
	i := slices.IndexFunc(user.Devices, func(d *wire.Device) bool { return d.Name == was.name })
	unused := slices.IndexFunc(user.Devices, func(d *wire.Device) bool {
		return strings.HasPrefix(d.Name, stem) && len(d.LastKey()) == 0 && !d.Revoked
	})
	switch live := slices.DeleteFunc(slices.Clone(user.Devices), (*wire.Device).GetRevoked); {
	case was.name == "" && unused >= 0: // An earlier login from there failed after this step.
		return user.Devices[unused].Name, wire.Change_NOBODY, nil
	case len(live) >= maxDevices && (i < 0 || user.Devices[i].Revoked):
		return "", 0, fmt.Errorf("%s has %d devices already: ask an administrator to revoke some", user.Party.Name, len(live))
	case i >= 0 && was.awaitsWipe(user.Devices[i]):
		return "", 0, fmt.Errorf("the device %s has been ordered wiped: start its client, and log in once it has removed its synced files", was.name)
	case i >= 0:
		return was.name, wire.Change_RETURNING, nil
	case was.name != "":
		return "", 0, fmt.Errorf("the device %.63s does not belong to %s: sign in as its user, or choose another --state", was.name, user.Party.Name)
	}
	return stem + strings.ToLower(rand.Text()[:4]), wire.Change_NOBODY, nil
}

// awaitsWipe reports an order that a new key would escape. One that was given by name after a restore may have an earlier key than the state has.
func (f former) awaitsWipe(device *wire.Device) bool {
	return slices.ContainsFunc(f.wipes, func(w *wire.Wipe) bool {
		isFor := func(key []byte) bool { return bytes.Equal(key, w.Key) }
		return control.AwaitsReport(w) && (slices.ContainsFunc(f.keys, isFor) || !w.PredatesRestore && isFor(device.LastKey()))
	})
}

// stemOf is how the names begin that a person's logins give one directory of one machine.
func stemOf(user, host, state string) string {
	sum := wire.Sum([]byte(state))
	return fmt.Sprintf("%s-%s-%.2s", namePart(user, "@", "user"), namePart(host, ".", "device"), strings.ToLower(base32.StdEncoding.EncodeToString(sum[:])))
}

var unfit = regexp.MustCompile(`[^a-z0-9]+`)

func namePart(text, end, otherwise string) string {
	const longest = 24
	text, _, _ = strings.Cut(strings.ToLower(text), end)
	if text = strings.Trim(unfit.ReplaceAllString(text[:min(len(text), longest)], "-"), "-"); text == "" {
		return otherwise
	}
	return text
}
