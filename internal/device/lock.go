package device

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/gofrs/flock"

	"vouch/internal/device/local"
	"vouch/internal/device/mount"
)

const (
	lockFile = "device.lock"
	// dyingTime is how long a killed device may take to let go of its state.
	dyingTime = 5 * time.Second
)

// lockState makes this process the only device in state.
func lockState(state, mountDir string) (*flock.Flock, error) {
	ctx, cancel := context.WithTimeout(context.Background(), dyingTime)
	defer cancel()
	lock := flock.New(filepath.Join(state, lockFile))
	for ctx.Err() == nil {
		if locked, err := lock.TryLock(); err != nil {
			return nil, err
		} else if locked {
			// Only a hint for holder, so a full disk is no reason to stop.
			_ = os.WriteFile(lock.Path(), []byte(strconv.Itoa(os.Getpid())), 0o600)
			return lock, nil
		}
		if _, err := CallStatus.Do(ctx, state, false, local.Watcher{}); err == nil {
			break
		}
		if err := mount.FreeKilled(state, mountDir, holder(lock)); err != nil {
			return nil, err
		}
		time.Sleep(10 * time.Millisecond)
	}
	return nil, fmt.Errorf("a device is already running in %s", state)
}

func holder(lock *flock.Flock) int {
	text, _ := os.ReadFile(lock.Path())
	pid, _ := strconv.Atoi(string(text))
	return pid
}
