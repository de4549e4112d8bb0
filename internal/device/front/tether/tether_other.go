//go:build !linux

package tether

import "errors"

// KeeperCommand is never used.
const KeeperCommand = "keep-mount"

// Keep fails.
func Keep(string) error { return errors.ErrUnsupported }

// HasKeeper finds none.
func HasKeeper(string) bool { return false }
