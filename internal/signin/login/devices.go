package login

import (
	"bytes"
	"crypto/ed25519"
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

// former is the device that a state has been, if it has a name.
type former struct {
	name  string
	key   ed25519.PublicKey // Nil unless it has proved that it holds one.
	wipes []*wire.Wipe      // Of all that have had the name.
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
	case i >= 0:
		return was.name, wire.Change_RETURNING, was.mayReturnAs(user.Devices[i])
	case was.name != "":
		return "", 0, fmt.Errorf("the device %.63s does not belong to %s: sign in as its user, or choose another --state", was.name, user.Party.Name)
	}
	return stem + strings.ToLower(rand.Text()[:4]), wire.Change_NOBODY, nil
}

// mayReturnAs goes by the key, since a name passes to other machines. Without one to compare, only a revoked device's place is free.
func (f former) mayReturnAs(device *wire.Device) error {
	haveKeys := len(f.key) > 0 && len(device.LastKey()) > 0
	if haveKeys && !bytes.Equal(f.key, device.LastKey()) || !haveKeys && !device.Revoked {
		return fmt.Errorf("the name %s may be another machine's, since this one does not have its key: choose another --state, or ask an administrator for a token", f.name)
	}
	if slices.ContainsFunc(f.wipes, func(w *wire.Wipe) bool {
		return control.AwaitsReport(w) && (len(f.key) == 0 || bytes.Equal(w.Key, f.key))
	}) {
		return fmt.Errorf("the device %s has been ordered wiped: start its client, and log in once it has removed its synced files", f.name)
	}
	return nil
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
