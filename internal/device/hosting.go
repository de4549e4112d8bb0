package device

import (
	"context"
	"sync"

	"vouch/internal/device/hosted"
	"vouch/internal/device/vfs"
)

const refusalFile = "refused"

// fileSystem returns what the mount is to call.
func (d *Device) fileSystem() vfs.FileSystem {
	if d.settings.ShareHost == 0 {
		return d.core
	}
	d.hosted = hosted.New(hosted.Config{Core: d.core, Kernel: d.mount, Device: d.Name(), Folders: d.sharedFolders, Lock: d.locks.Open})
	return d.hosted
}

func (d *Device) sharedFolders() (names []string) {
	if d.refusal.Stands() {
		return nil
	}
	for _, folder := range d.core.Subscriptions() {
		names = append(names, folder.Name)
	}
	return names
}

func (d *Device) kernel() vfs.Kernel {
	if d.settings.ShareHost == 0 {
		return d.mount
	}
	return hosted.Kernel{Kernel: d.mount}
}

func (d *Device) processes() vfs.Processes {
	if d.settings.ShareHost == 0 {
		return d.mount
	}
	return hosted.Processes{Processes: d.mount}
}

// serveSamba lets Samba into a hosted device's mount.
func (d *Device) serveSamba() error {
	if d.hosted == nil {
		return nil
	}
	listener, err := hosted.Listen(d.mountDir)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() { d.hosted.Serve(ctx, listener, d.follow) })
	d.closers = append(d.closers, func() error { cancel(); serving.Wait(); return nil })
	return nil
}
