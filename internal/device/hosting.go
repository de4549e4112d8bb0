package device

import (
	"context"
	"os"
	"path/filepath"
	"sync"

	"vouch/internal/device/files"
	"vouch/internal/device/files/hosted"
	"vouch/internal/device/sync/syncer"
	"vouch/internal/device/vfs"
	"vouch/internal/disk"
	"vouch/internal/link"
)

const refusalFile, overwritesFile = "refused", "overwrites"

// hosting is empty unless the device is on a share host.
type hosting struct {
	files   *hosted.FileSystem
	refusal *hosted.Refusal
}

func (d *Device) hearRefusals(syncing *syncer.Config) {
	if hear := syncing.OnStatus; d.settings.Hosted {
		d.hosting.refusal = hosted.LoadRefusal(filepath.Join(d.state, refusalFile))
		syncing.OnStatus = func(status link.Status) {
			d.hosting.refusal.Hear(status.Connected, link.IsDenied(status.Err))
			hear(status)
		}
	}
}

func (d *Device) host(core *files.Config) {
	if d.settings.Hosted {
		core.Kernel, core.Processes, core.Boot = hosted.Kernel{Kernel: d.mount}, hosted.Processes{Processes: d.mount}, hosted.Boot
	}
}

// fileSystem returns what the mount is to call.
func (d *Device) fileSystem() vfs.FileSystem {
	if !d.settings.Hosted {
		return d.past
	}
	notes := filepath.Join(d.state, overwritesFile)
	d.hosting.files = hosted.New(hosted.Config{
		Core: d.past, Kernel: d.mount, Device: d.Name(), Folders: d.sharedFolders, Lock: d.locks.Open,
		Overwrites: hosted.Notes{Load: func() ([]byte, error) { return os.ReadFile(notes) }, Store: func(data []byte) error { return disk.WritePrivateFile(notes, data) }},
	})
	return d.hosting.files
}

func (d *Device) sharedFolders() (names []string) {
	if d.hosting.refusal.Stands() {
		return nil
	}
	for _, folder := range d.core.Subscriptions() {
		names = append(names, folder.Name)
	}
	return names
}

// serveSamba lets Samba into a hosted device's mount.
func (d *Device) serveSamba() error {
	if d.hosting.files == nil {
		return nil
	}
	listener, err := hosted.Listen(d.mountDir)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() { d.hosting.files.Serve(ctx, listener, d.follow) })
	d.closers = append(d.closers, func() error { cancel(); serving.Wait(); return nil })
	return nil
}
