// Package signing keeps a metadata server's signing keys: the one in use, and any drawn to
// follow it. They lie beside its settings, and never in its data, so no log, snapshot or backup has them.
package signing

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"vouch/internal/disk"
	"vouch/internal/identity"
)

// nextFile names a key that a rotation may yet take up. Several leaders may each have drawn one.
const nextFile = "authority-next-%s.pem"

// ErrLacking says that the key in use has yet to reach this server.
var ErrLacking = errors.New("this metadata server does not have the signing key yet")

// Keys is safe for concurrent use.
type Keys struct {
	dir    string
	holder *identity.Credentials

	current atomic.Pointer[identity.Authority] // Changed under mu.

	mu   sync.Mutex
	next map[string]*identity.Authority // By path.
}

// Open reads the keys in dir. current, which may be nil, is the one in its identity.AuthorityFile.
func Open(dir string, holder *identity.Credentials, current *identity.Authority) *Keys {
	k := &Keys{dir: dir, holder: holder, next: map[string]*identity.Authority{}}
	k.current.Store(current)
	entries, _ := os.ReadDir(dir) // A key that cannot be read is fetched from a peer.
	for _, entry := range entries {
		if is, _ := filepath.Match(fmt.Sprintf(nextFile, "*"), entry.Name()); is {
			path := filepath.Join(dir, entry.Name())
			text, _ := os.ReadFile(path)
			if key, err := identity.ParseAuthority(text); err == nil {
				k.next[path] = key
			}
		}
	}
	return k
}

// Hold durably keeps a key, which comes into use if the holder learns that it is the newest.
func (k *Keys) Hold(key *identity.Authority) error {
	if k.dir == "" {
		return errors.New("this metadata server has nowhere to keep a signing key")
	}
	sum := sha256.Sum256(key.Certificates()[key.Number()-1])
	path := filepath.Join(k.dir, fmt.Sprintf(nextFile, fmt.Sprintf("%x", sum[:8])))
	if err := disk.WritePrivateFile(path, key.Encode()); err != nil {
		return err
	}
	k.mu.Lock() // Only now, so that a disk that hangs keeps nobody from the key in use.
	defer k.mu.Unlock()
	k.next[path] = key
	return nil
}

// Current returns the key of the newest authority that the holder knows. Taking one up erases those before it.
func (k *Keys) Current() (*identity.Authority, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, key := range k.next {
		// A holder that crashed may for a moment know less than its key does.
		if current := k.current.Load(); key.IsNewestFor(k.holder) && (current == nil || key.Number() >= current.Number()) {
			if err := k.takeUp(key); err != nil {
				return nil, err
			}
		}
	}
	return k.TakenUp()
}

// TakenUp is Current for a caller that must not wait for the disk. It takes up no new key.
func (k *Keys) TakenUp() (*identity.Authority, error) {
	if current := k.current.Load(); current != nil && current.IsNewestFor(k.holder) {
		return current, nil
	}
	return nil, ErrLacking
}

func (k *Keys) takeUp(key *identity.Authority) error {
	if err := key.Save(k.dir); err != nil {
		return err
	}
	k.current.Store(key)
	for path, other := range k.next {
		if other.Number() <= key.Number() {
			_ = os.Remove(path) // If it stays, the next start removes it.
			delete(k.next, path)
		}
	}
	return nil
}
