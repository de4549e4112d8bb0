package hosted

import (
	"os"
	"sync/atomic"

	"vouch/internal/disk"
)

// Refusal lasts from when the cluster refuses a device until it lets that in again. Neither an outage nor a restart ends it.
type Refusal struct {
	path    string // It exists for as long.
	stands  atomic.Bool
	isSaved bool
}

// LoadRefusal goes on from the device's last run.
func LoadRefusal(path string) *Refusal {
	_, err := os.Stat(path)
	r := &Refusal{path: path, isSaved: err == nil}
	r.stands.Store(r.isSaved)
	return r
}

// Hear takes each change of the connection, one at a time.
func (r *Refusal) Hear(isConnected, isDenied bool) {
	if isDenied {
		r.stands.Store(true)
		r.isSaved = r.isSaved || disk.WritePrivateFile(r.path, nil) == nil
	} else if isConnected && r.stands.Swap(false) {
		r.isSaved = false
		_ = os.Remove(r.path) // If it stays, it hides the folders only until the next run connects.
	}
}

// Stands may be called at any time.
func (r *Refusal) Stands() bool { return r.stands.Load() }
