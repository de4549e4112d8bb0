package sharehost

import "syscall"

// endingWithParent also gives a child its own process group, all of which Samba signals as it ends.
func endingWithParent() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
}
