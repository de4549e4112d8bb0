package device

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/gofrs/flock"
	"golang.org/x/sys/unix"

	"vouch/internal/device/files"
	"vouch/internal/device/programs/seenfile"
	"vouch/internal/device/store/flagfile"
	"vouch/internal/device/store/shm"
	"vouch/internal/device/upkeep/unsentlog"
	"vouch/internal/disk"
	"vouch/internal/identity"
	"vouch/internal/machine"
)

// pausedName is in the memory beyond the state, and with the boot's id among the lasting notes, since either may be emptied or full.
// So a pause outlasts the client, and a forgotten one ends with the machine's next start.
const pausedName = "paused"

// notePause hears a person's order.
func (d *Device) notePause(paused bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i := range d.paused {
		d.paused[i].Set(paused)
	}
}

func (d *Device) startsPaused() bool {
	isPaused := slices.ContainsFunc(d.paused, func(m flagfile.Marker) bool { return m.Holds() })
	d.notePause(isPaused) // For one that was lost.
	return isPaused || d.settings.Paused
}

// lastingPause removes those of earlier boots.
func lastingPause(notes disk.FS) flagfile.Marker {
	name := fmt.Sprintf("%s.%016x", pausedName, machine.Boot())
	items, _ := notes.List(".")
	for _, item := range items {
		if strings.HasPrefix(item.Name, pausedName) && item.Name != name {
			_ = notes.Remove(item.Name) // It counts for nothing.
		}
	}
	paused, _ := flagfile.Load(notes, name)
	return paused
}

// outsideOf names what a device keeps beyond its state. It is for one cluster, since another's ids would mean other files.
func outsideOf(state string, credentials *identity.Credentials) shm.File {
	return shm.For(state, credentials.Peer().Name+string(credentials.Cluster()))
}

// openOutside gives a core what it can have of the directories beyond the state.
func (d *Device) openOutside(cfg *files.Config) {
	open := func(path string, err error) (disk.FS, error) {
		if err != nil {
			return nil, err
		}
		dir, err := disk.Open(path)
		if err != nil {
			return nil, err
		}
		d.closers = append(d.closers, dir.Close)
		return dir, nil
	}
	outside := outsideOf(d.state, d.credentials)
	var err error
	if cfg.Outside, err = open(outside.Directory()); err != nil {
		d.log.Warn("a crash will lose the record of what running programs have read", "error", err)
	} else {
		paused, _ := flagfile.Load(cfg.Outside, pausedName)
		d.paused = append(d.paused, paused)
	}
	cfg.NotesKey = d.credentials.Secret("notes of unsent work")
	if cfg.Lasting, err = open(outside.Lasting(unsentlog.UnsentName)); err != nil {
		d.log.Warn("cannot note the unsent work on a disk outside the state directory", "error", err)
	} else {
		d.paused = append(d.paused, lastingPause(cfg.Lasting))
	}
}

// signMountPoint marks the directory beneath the mount as used since the machine started. That
// outlasts the state, the shared memory and the device's name, as the programs that used it do.
func (d *Device) signMountPoint() {
	const attribute = "user.vouch.boot"
	now, last := fmt.Appendf(nil, "%016x", machine.Boot()), make([]byte, 16)
	if _, err := unix.Getxattr(d.mountDir, attribute, last); err == nil && bytes.Equal(last, now) {
		d.core.NoteEarlierRun()
	}
	_ = unix.Setxattr(d.mountDir, attribute, now, 0) // On a file system without attributes, the other two witnesses must do.
}

// FreeMemory moves what a stopped device keeps in shared memory about running programs into its state directory, and drops all else that it keeps outside.
func FreeMemory(state string) error {
	lock := flock.New(state, flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	if stopped, err := lock.TryLock(); !stopped {
		return err
	}
	credentials, err := identity.LoadCredentials(state)
	if err != nil {
		return err
	}
	outside := outsideOf(state, credentials)
	if notes, err := outside.Lasting(unsentlog.UnsentName); err == nil {
		_ = os.RemoveAll(notes)
	}
	path, err := outside.Directory()
	if err != nil {
		return err
	}
	memory, err := disk.Open(path)
	if err != nil {
		return err
	}
	defer memory.Close()
	if dir, err := disk.Open(state); err == nil {
		defer dir.Close()
		if file, entries, whole := seenfile.Open(seenfile.Homes{State: dir, Memory: memory, Boot: machine.Boot()}); whole {
			file.Close(entries)
		}
	}
	return os.RemoveAll(path)
}
