package disk

import (
	"errors"
	"slices"
	"syscall"
)

// Damage is known by lists of its errors, and not of the harmless ones, so that an
// error which nobody thought of is never evidence about a file.
var (
	unreadable = append([]error{syscall.EIO, syscall.EBADMSG, syscall.EILSEQ, syscall.ENODATA}, systemDamage...)
	displaced  = []error{syscall.EISDIR, syscall.ENOTDIR, syscall.ELOOP} // Something else has taken the file's name.
)

// IsUnreadable reports a fault of the medium, or of a checksum or a record beneath the file system's calls.
func IsUnreadable(err error) bool { return isAny(err, unreadable) }

// MayBeDamage reports whether an error can be the fault of the file. Any other, such as a
// lack of descriptors, memory or room, says nothing about it however long it lasts.
func MayBeDamage(err error) bool {
	// Defence: a lack of resources is no evidence.
	return IsUnreadable(err) || isAny(err, displaced)
}

func isAny(err error, kinds []error) bool {
	return err != nil && slices.ContainsFunc(kinds, func(kind error) bool { return errors.Is(err, kind) })
}
