package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

// ownDisk mounts the image $0 on $TMPDIR. A client's syncfs would otherwise flush
// every other test's writes, and a block server would count their files against its room.
const ownDisk = `
truncate --size=128G "$0"
mkfs.ext4 -q -m 0 -J size=64 -O sparse_super2 -E nodiscard,lazy_journal_init=1,num_backup_sb=0 "$0"
mount -o loop,noinit_itable "$0" "$TMPDIR"
chmod 1777 "$TMPDIR"
exec "$@"`

// runApart gives a command a mount namespace of its own, and then kills whatever it has left there.
func runApart(cmd *exec.Cmd) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	if err := cmd.Start(); err != nil {
		return err
	}
	if namespace, err := os.Open(fmt.Sprintf("/proc/%d/ns/mnt", cmd.Process.Pid)); err == nil {
		defer namespace.Close() // Until then no other can have its number.
		defer killAllIn(namespace)
	}
	return cmd.Wait()
}

func killAllIn(namespace *os.File) {
	own, _ := namespace.Stat()
	paths, _ := filepath.Glob("/proc/[0-9]*/ns/mnt")
	for _, path := range paths {
		pid, _ := strconv.Atoi(strings.Split(path, "/")[2])
		process, _ := os.FindProcess(pid) // A handle, so the signal cannot reach the number's next owner.
		if its, err := os.Stat(path); err == nil && os.SameFile(its, own) {
			_ = process.Kill()
		}
		_ = process.Release()
	}
}
