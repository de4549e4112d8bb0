package device

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"vouch/internal/config"
)

const (
	// SettingsFile, in the state directory, is the one that people edit.
	SettingsFile = "device.toml"
	// gatewaysFile remembers what gateways have said of each other, in case
	// all those in the settings are retired while the device is off.
	gatewaysFile = "gateways.toml"

	settingsVersion = 1
	slowestLimit    = 1 << 10
)

// Settings is the content of device.toml.
type Settings struct {
	Version       int         `toml:"version"`
	Mount         string      `toml:"mount" comment:"Where the folders appear."`
	Gateways      []string    `toml:"gateways" comment:"Where to start. Gateways tell of the others."`
	UploadLimit   config.Size `toml:"upload_limit" comment:"Bytes a second, such as \"2 MiB\". Zero is no limit."`
	DownloadLimit config.Size `toml:"download_limit"`
	DiskBudget    config.Size `toml:"disk_budget" comment:"The most content to keep. Zero is as much as fits."`
	Paused        bool        `toml:"paused,omitempty" comment:"Start without connecting, until vouch resume."`
	AllowOther    bool        `toml:"allow_other,omitempty" comment:"Let other users into the mount, as the files' modes allow."`
	Owner         string      `toml:"owner,omitempty" comment:"Whose the mount's files are: a user's name, or UID:GID."`
	Hosted        bool        `toml:"hosted,omitempty" comment:"A share host runs this device for a Mac or PC."`
}

// ErrNotEnrolled means that a directory is not a device's state.
var ErrNotEnrolled = errors.New("no device is enrolled")

// LoadSettings reads the settings of the device in state.
func LoadSettings(state string) (Settings, error) {
	settings := Settings{Version: settingsVersion}
	path := filepath.Join(state, SettingsFile)
	err := config.Load(path, &settings)
	if errors.Is(err, fs.ErrNotExist) {
		return settings, fmt.Errorf("%w in %s: run `vouch enrol TOKEN`, or name another with --state. If one was, check that its disk is attached", ErrNotEnrolled, state)
	} else if err != nil {
		return settings, err
	}
	if err := settings.check(state); err != nil {
		return settings, fmt.Errorf("%s: %w", path, err)
	}
	settings.Mount = filepath.Clean(settings.Mount)
	return settings, nil
}

func (s Settings) check(state string) error {
	tooSlow := func(limit config.Size) bool { return limit.Bytes != 0 && limit.Bytes < slowestLimit }
	switch {
	case s.Version != settingsVersion:
		return fmt.Errorf("version %d is not one that this build reads", s.Version)
	case !filepath.IsAbs(s.Mount):
		return fmt.Errorf("mount must be an absolute path, not %q", s.Mount)
	case within(s.Mount, state) || within(state, s.Mount):
		return fmt.Errorf("the mount %s and the state %s must not be inside one another", s.Mount, state)
	case len(s.Gateways) == 0:
		return errors.New("gateways must name at least one address")
	case tooSlow(s.UploadLimit) || tooSlow(s.DownloadLimit):
		return errors.New("a limit must be zero or at least 1 KiB a second: give a unit, as in 2MiB")
	}
	for _, address := range s.Gateways {
		if err := config.CheckAddress("gateways", address); err != nil {
			return err
		}
	}
	return nil
}

func within(path, dir string) bool {
	return strings.HasPrefix(filepath.Clean(path)+"/", strings.TrimSuffix(filepath.Clean(dir), "/")+"/")
}

// Limits is a change to the settings that a running device takes at once.
// Each is a number of bytes, or Unchanged.
type Limits struct {
	Upload   int64 `json:"upload"`
	Download int64 `json:"download"`
	Disk     int64 `json:"disk"`
}

// Unchanged leaves a limit as it is.
const Unchanged = -1

// SetLimits applies and stores limits, and returns them all as they now stand.
func (d *Device) SetLimits(change Limits) (Limits, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if change != (Limits{Unchanged, Unchanged, Unchanged}) {
		if err := d.changeSettings(change.apply); err != nil {
			return Limits{}, err
		}
	}
	return Limits{int64(d.settings.UploadLimit.Bytes), int64(d.settings.DownloadLimit.Bytes), int64(d.settings.DiskBudget.Bytes)}, nil
}

func (change Limits) apply(settings *Settings) {
	for setting, bytes := range map[*config.Size]int64{
		&settings.UploadLimit: change.Upload, &settings.DownloadLimit: change.Download, &settings.DiskBudget: change.Disk,
	} {
		if bytes != Unchanged {
			setting.Bytes = uint64(bytes)
		}
	}
}

// keepPaused stores whether the device starts paused.
func (d *Device) keepPaused(paused bool) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.settings.Paused == paused {
		return nil
	}
	return d.changeSettings(func(settings *Settings) { settings.Paused = paused })
}

// changeSettings stores a change, and applies the limits. The caller holds d.mu.
func (d *Device) changeSettings(change func(*Settings)) error {
	settings, err := LoadSettings(d.state) // Someone may have edited the rest.
	if err != nil {
		return err
	}
	change(&settings)
	if err := settings.check(d.state); err != nil {
		return err
	}
	if err := config.Save(filepath.Join(d.state, SettingsFile), settings); err != nil {
		return err
	}
	d.settings = settings
	d.syncer.SetLimits(settings.UploadLimit.Bytes, settings.DownloadLimit.Bytes)
	d.core.SetBudget(int64(settings.DiskBudget.Bytes))
	return nil
}

type heardGateways struct {
	Version  int      `toml:"version"`
	Gateways []string `toml:"gateways"`
}

// knownGateways adds what was heard last time. That is only a hint, so losing it is harmless.
func (d *Device) knownGateways() []string {
	var heard heardGateways
	if config.Load(filepath.Join(d.state, gatewaysFile), &heard) != nil || heard.Version != settingsVersion {
		heard.Gateways = nil
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(d.settings.Gateways, heard.Gateways))))
}

func (d *Device) rememberGateways(gateways []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	known := d.knownGateways()
	if slices.ContainsFunc(gateways, func(address string) bool { return !slices.Contains(known, address) }) {
		if err := config.Save(filepath.Join(d.state, gatewaysFile), heardGateways{settingsVersion, gateways}); err != nil {
			d.log.Warn("cannot remember the gateways", "error", err)
		}
	}
}
