//go:build !linux

package process

import "errors"

// LendConnector needs Linux.
func LendConnector(int) error { return errors.ErrUnsupported }
