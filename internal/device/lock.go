package device

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"vouch/internal/device/front/mount"
	"vouch/internal/device/front/socket"
	"vouch/internal/device/front/tether"
)

const (
	lockFile = "device.lock"
	// dyingTime is how long a killed device may take to let go of its state.
	dyingTime = 5 * time.Second
)

// lockState makes this process the only device in its state directory. The directory's own
// lock needs no room. The file says who holds it, and is the one that earlier releases take.
func (d *Device) lockState() error {
	file := filepath.Join(d.state, lockFile)
	for _, lock := range []*flock.Flock{flock.New(d.state, flock.SetFlag(os.O_RDONLY)), flock.New(file)} {
		if err := d.take(lock); err != nil && !errors.Is(err, syscall.ENOSPC) {
			return err
		}
		d.closers = append(d.closers, lock.Close)
	}
	// Only a hint for holder, so a full disk is no reason to stop.
	_ = os.WriteFile(file, []byte(strconv.Itoa(os.Getpid())), 0o600)
	return nil
}

func (d *Device) take(lock *flock.Flock) error {
	ctx, cancel := context.WithTimeout(context.Background(), dyingTime)
	defer cancel()
	isKept := sync.OnceValue(func() bool { return tether.HasKeeper(d.memory()) })
	for ctx.Err() == nil {
		if locked, err := lock.TryLock(); err != nil || locked {
			return err
		}
		if _, err := CallStatus.Do(ctx, d.state, false, socket.Watcher{}); err == nil {
			break
		}
		// A keeper frees it without ending the connection.
		if deadline, _ := ctx.Deadline(); time.Until(deadline) < time.Second || !isKept() {
			if err := mount.FreeKilled(d.state, d.mountDir, d.holder()); err != nil {
				return err
			}
		}
		time.Sleep(10 * time.Millisecond)
	}
	return fmt.Errorf("a device is already running in %s", d.state)
}

func (d *Device) holder() int {
	text, _ := os.ReadFile(filepath.Join(d.state, lockFile))
	pid, _ := strconv.Atoi(string(text))
	return pid
}
