package device

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"vouch/internal/config"
	"vouch/internal/identity"
	"vouch/internal/link"
	"vouch/internal/rpc"
)

// Enrol makes stateDir a device of the cluster that issued the token. Its
// folders will appear under mountDir. A device may enrol again under its name:
// it gets a new key, and keeps all else. diskBudget is as in Limits, and choices change the other settings.
func Enrol(ctx context.Context, token, stateDir, mountDir string, diskBudget int64, choices ...func(*Settings)) error {
	parsed, err := identity.ParseToken(token)
	if err != nil {
		return err
	}
	state, stateErr := filepath.Abs(stateDir)
	mount, mountErr := filepath.Abs(mountDir)
	if err := errors.Join(stateErr, mountErr, config.CheckDirectory("the state", stateDir), config.CheckDirectory("the mount", mountDir)); err != nil {
		return err
	}
	var oldKey ed25519.PublicKey
	old, _ := identity.LoadCredentials(state) // It is nil unless the state has an identity.
	claimant, request := claimOf(parsed, state, old)
	if old != nil {
		oldKey = old.Peer().Key
		err = ownerOf(old).admits(state, claimant)
	} else {
		err = checkHeir(state, claimant)
	}
	if err != nil {
		return err
	}
	settingsFor := firstSettings
	if oldKey != nil || hasRun(state) {
		settingsFor = keptSettings
	}
	settings, err := settingsFor(state, mount, parsed)
	if err != nil {
		return err
	}
	Limits{Upload: Unchanged, Download: Unchanged, Disk: diskBudget}.apply(&settings)
	for _, choose := range choices {
		choose(&settings)
	}
	if _, _, err := settings.owner(); err != nil {
		return err
	}
	key, err := identity.PendingKey(state, oldKey)
	if err != nil {
		return err
	}
	keeps := parsed.Farm && old != nil // A node may enrol at each start, and keeps its key.
	if request.PublicKey = identity.PublicKey(key); keeps {
		request.PublicKey = oldKey
	}
	certificate, err := link.EnrolAs(ctx, rpc.Dialer{Credentials: parsed.Credentials, Proxied: true}, parsed.Gateways, request)
	if err != nil && time.Now().After(parsed.Expiry()) {
		return fmt.Errorf("the token expired on %s, so ask for a new one: %w", parsed.Expiry().Format(time.DateTime+" MST"), err)
	} else if err != nil {
		return fmt.Errorf("enrol: %w", err)
	}
	credentials := old
	if keeps {
		err = old.Renew(certificate)
	} else {
		credentials, err = parsed.Redeem(key, certificate)
	}
	if err != nil {
		return err
	}
	// The credentials go last, since they are what marks the state as taken.
	if err := config.Save(filepath.Join(state, SettingsFile), settings); err != nil {
		return err
	}
	if err := credentials.Save(state); err != nil {
		return err
	}
	return os.Remove(filepath.Join(state, identity.PendingKeyFile))
}

// CheckEnrolment finds what Enrol would refuse of a device's own choices. Getting a token may end its present key.
func CheckEnrolment(stateDir, mountDir string, choose func(*Settings)) error {
	state, stateErr := filepath.Abs(stateDir)
	mount, mountErr := filepath.Abs(mountDir)
	err := errors.Join(stateErr, mountErr, config.CheckDirectory("the state", stateDir), config.CheckDirectory("the mount", mountDir))
	if _, unread := LoadSettings(state); err != nil || errors.Is(unread, ErrNotEnrolled) {
		return err
	}
	settings, err := keptSettings(state, mount, identity.Token{})
	if choose(&settings); err == nil {
		_, _, err = settings.owner()
	}
	return err
}

// firstSettings also prepares the two directories.
func firstSettings(state, mount string, token identity.Token) (Settings, error) {
	settings := Settings{Version: settingsVersion, Mount: mount, Gateways: token.Gateways}
	if err := settings.check(state); err != nil {
		return settings, err
	}
	if err := checkNewState(state, mount); err != nil {
		return settings, err
	}
	if hidden := hiddenBy(mount); hidden != "" {
		return settings, fmt.Errorf("%s already holds %q, which the mount would hide: choose an empty --mount, and copy files in afterwards", mount, hidden)
	}
	return settings, errors.Join(os.MkdirAll(state, 0o700), os.Chmod(state, 0o700), os.MkdirAll(mount, 0o700))
}

// keptSettings is for a device that enrols again. If its settings are lost, it gets the defaults.
func keptSettings(state, mount string, token identity.Token) (Settings, error) {
	settings, err := LoadSettings(state)
	if errors.Is(err, ErrNotEnrolled) {
		settings = Settings{Version: settingsVersion, Mount: mount, Gateways: token.Gateways}
		return settings, settings.check(state)
	}
	if err == nil && settings.Mount != mount {
		err = fmt.Errorf("the device in %s is mounted on %s: leave out --mount, and to move it edit %s", state, settings.Mount, SettingsFile)
	}
	settings.Gateways = slices.Compact(slices.Sorted(slices.Values(slices.Concat(settings.Gateways, token.Gateways))))
	return settings, err
}

// hiddenBy names something that mounting on dir would hide, if there is anything.
func hiddenBy(dir string) string {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if entry.Name() != "lost+found" {
			return entry.Name()
		}
	}
	return ""
}

// renewCertificate keeps the device's certificate fresh until ctx ends.
func (d *Device) renewCertificate(ctx context.Context) {
	for {
		// A clock that is far behind would otherwise never find renewal due.
		now := d.clock()
		if d.credentials.DueForRenewal(now) || now.Before(d.credentials.Issued().Add(-24*time.Hour)) {
			if err := d.renewOnce(ctx); err != nil && ctx.Err() == nil {
				d.log.Warn("cannot renew the certificate", "error", err)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(6 * time.Hour):
		}
	}
}

func (d *Device) renewOnce(ctx context.Context) error {
	certificate, err := d.syncer.Renew(ctx, d.credentials.Peer().Key)
	if err != nil {
		return err
	}
	if err := d.credentials.Renew(certificate); err != nil {
		return err
	}
	return d.credentials.SaveIfChanged(d.state)
}
