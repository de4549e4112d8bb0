// Package sharehost runs Samba, and a hosted device for each Mac or PC that logs in to it.
//
// A host's directory holds:
//
//	host.toml     its id, and its logins
//	logins/LOGIN  each one's device's state
//	device.sock   where commands reach the running host
//
// The mounts and Samba's own files are under /run, where a login can reach its own whatever that directory's mode.
package sharehost

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"vouch/internal/config"
	"vouch/internal/device"
	"vouch/internal/device/front/socket"
	"vouch/internal/sharehost/samba"
)

const (
	settingsFile    = "host.toml"
	settingsVersion = 1
	// firstNumber begins a range of user and group ids that neither Debian nor systemd gives out.
	firstNumber = 1_900_000_000
	// DefaultDisk is a new login's budget. Each device keeps its own copies, so without one many would fill any disk.
	DefaultDisk = 10 << 30
)

// Host is a share host's directory, and what its settings say.
type Host struct {
	dir string

	Version    int                      `toml:"version"`
	ID         uint64                   `toml:"id"`
	LastNumber uint32                   `toml:"last_number" comment:"No user or group id is given out twice."`
	Logins     map[string]samba.Account `toml:"logins"`
}

var errNoHost = errors.New("there is no share host")

// Load reads a host's settings.
func Load(dir string) (*Host, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	h, path := &Host{dir: dir, Logins: map[string]samba.Account{}}, filepath.Join(dir, settingsFile)
	switch err := config.Load(path, h); {
	case errors.Is(err, fs.ErrNotExist):
		return h, fmt.Errorf("%w in %s: run `vouch smb add`, or name another with --dir", errNoHost, dir)
	case err != nil:
		return nil, err
	case h.Version != settingsVersion:
		return nil, fmt.Errorf("%s: version %d is not one that this build reads", path, h.Version)
	}
	for login := range h.Logins {
		if kept, _ := samba.Login(login); kept != login {
			return nil, fmt.Errorf("%s: %q cannot be a login", path, login)
		}
	}
	return h, nil
}

// create makes a host, unless there is one.
func create(dir string) error {
	if err := errors.Join(config.CheckDirectory("--dir", dir), os.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	return alone(dir, func() error {
		h, err := Load(dir)
		if !errors.Is(err, errNoHost) {
			return err
		}
		h.Version, h.ID, h.LastNumber = settingsVersion, 1+rand.Uint64N(math.MaxInt64), firstNumber
		return h.save()
	})
}

func (h *Host) save() error { return config.Save(filepath.Join(h.dir, settingsFile), h) }

func alone(dir string, do func() error) error {
	lock := flock.New(dir, flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	if err := lock.Lock(); err != nil {
		return err
	}
	return do()
}

// edit changes a host's settings, and returns once a running host follows them.
func edit(ctx context.Context, dir string, change func(*Host) error) error {
	err := alone(dir, func() error {
		h, err := Load(dir)
		if err == nil {
			err = change(h)
		}
		if err != nil {
			return err
		}
		return h.save()
	})
	if err == nil {
		_, err = callReload.Do(ctx, dir, false, socket.Watcher{})
	}
	if errors.Is(err, socket.ErrNotRunning) {
		return nil
	}
	return err
}

// State returns the state directory of a login's device.
func (h *Host) State(login string) string { return filepath.Join(h.dir, "logins", login) }

func (h *Host) runDir() string { return fmt.Sprintf("/run/vouch-smb/%x", h.ID) }

func (h *Host) mount(login string) string { return filepath.Join(h.runDir(), "in", login, "vouch") }

func (h *Host) nextNumber() uint32 {
	h.LastNumber++
	return h.LastNumber
}

// Add enrols a login's device, or enrols it again. disk is as in device.Limits.
// Only with keep does it get what a removed login of that name has left, since names pass from one person to another.
func Add(ctx context.Context, dir, login, token, hash string, disk int64, keep bool) error {
	if err := create(dir); err != nil {
		return err
	}
	return edit(ctx, dir, func(h *Host) error {
		if _, exists := h.Logins[login]; !exists && !keep && device.FormerName(h.State(login)) != "" {
			return fmt.Errorf("%s has a removed login's secrets and unsent work: add --keep if this is the same person, or else move that directory away", h.State(login))
		}
		if _, err := device.LoadSettings(h.State(login)); err != nil && disk == device.Unchanged {
			disk = DefaultDisk
		}
		number := h.nextNumber()
		h.Logins[login] = samba.Account{UID: number, GID: number, Hash: hash}
		return device.Enrol(ctx, token, h.State(login), h.mount(login), disk, func(s *device.Settings) {
			s.Hosted, s.AllowOther, s.Owner = true, true, fmt.Sprintf("%d:%[1]d", number)
		})
	})
}

func editLogin(ctx context.Context, dir, login string, change func(*Host)) error {
	return edit(ctx, dir, func(h *Host) error {
		if _, exists := h.Logins[login]; !exists {
			return fmt.Errorf("there is no login %s in %s", login, h.dir)
		}
		change(h)
		return nil
	})
}

// SetPassword also ends the login's connections.
func SetPassword(ctx context.Context, dir, login, hash string) error {
	return editLogin(ctx, dir, login, func(h *Host) {
		h.Logins[login] = samba.Account{UID: h.Logins[login].UID, GID: h.nextNumber(), Hash: hash}
	})
}

// Remove ends a login, and stops its device. That one's state stays, since it may hold work that is nowhere else.
func Remove(ctx context.Context, dir, login string) (state string, err error) {
	err = editLogin(ctx, dir, login, func(h *Host) {
		state = h.State(login)
		delete(h.Logins, login)
	})
	return state, err
}
