package content

import (
	"cmp"
	"errors"

	"vouch/internal/disk"
)

var errNotMended = errors.New("the disk did not take a good copy")

// MayBeDamage reports whether a read or a check failed in a way that counts against the bytes:
// they were read and are wrong, or the disk blames them. Any other failure is this client's own.
func MayBeDamage(err error) bool {
	return disk.MayBeDamage(err) || errors.Is(err, ErrDamaged) || errors.Is(err, errNotMended) ||
		errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrUnreadable)
}

// inconclusive reports whether the disk refused a read for a reason that says nothing about the bytes.
func inconclusive(err error) bool { return err != nil && !disk.MayBeDamage(err) }

// weakest returns the one of two errors that proves less, so that no bad sector speaks for what was merely not read.
func weakest(a, b error) error {
	if inconclusive(b) {
		return b
	}
	return cmp.Or(a, b)
}
