package process

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"vouch/internal/device/rules/habits"
	"vouch/internal/device/vfs"
)

// argumentPatience bounds a read of another process's memory, which may be locked by a thread that waits for the mount.
const argumentPatience, mostArgumentWaits = 250 * time.Millisecond, 40

// commandOf returns the path of a process's program, or nothing. That of a process with more rights
// than the client is hidden, so its first argument stands in, and all of them are returned too.
func commandOf(p vfs.Process) (executable, arguments string) {
	executable, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", p))
	if habits.HasApplets.Of(nameOf(executable)) {
		words := append(wordsOf(p), "")
		if habits.HasApplets.Of(nameOf(words[0])) {
			words = words[1:]
		}
		return cmp.Or(words[0], executable), ""
	} else if !errors.Is(err, fs.ErrPermission) {
		return executable, ""
	}
	arguments = argumentsOf(p)
	executable, _, _ = strings.Cut(arguments, "\x00")
	return executable, arguments
}

func argumentsOf(p vfs.Process) string {
	return unlessStuck(func() string {
		line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", p))
		return string(line)
	})
}

// unlessStuck gives up early only on a read that the kernel holds. That the client is short of a processor says nothing of a program.
func unlessStuck(read func() string) string {
	thread, result := make(chan int, 1), make(chan string, 1)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		thread <- unix.Gettid()
		result <- read()
	}()
	reader := <-thread
	for range mostArgumentWaits {
		select {
		case text := <-result:
			return text
		case <-time.After(argumentPatience):
		}
		line, _ := os.ReadFile(fmt.Sprintf("/proc/self/task/%d/stat", reader))
		if stat, known := parseStat(line); (stat.state == 'D' || !known) && len(result) == 0 {
			break
		}
	}
	return ""
}

func wordsOf(p vfs.Process) []string { return strings.Split(argumentsOf(p), "\x00") }
