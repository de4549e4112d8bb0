//go:build !linux

package sharehost

import "syscall"

func endingWithParent() *syscall.SysProcAttr { return nil }
