package devicecmd

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/device"
	"vouch/internal/device/front/mount"
)

const (
	stateFlag     = "state"
	stateVariable = "VOUCH_STATE"
)

// target is a device, and perhaps a path in its mount.
type target struct {
	state, mount string
	path         string // Starts with the folder's name.
}

// mounted returns where applications find a path that starts with a folder's name.
func (t target) mounted(path string) string { return filepath.Join(t.mount, path) }

// linkAbove returns a symbolic link that stands where such a path has a directory, or "".
func (t target) linkAbove(path string) (link string) {
	for path = filepath.Dir(path); path != filepath.Dir(path); path = filepath.Dir(path) {
		if info, err := os.Lstat(t.mounted(path)); err == nil && info.Mode().Type() == os.ModeSymlink {
			link = path
		}
	}
	return link
}

// givenState is the state that the flag, the environment or the default names.
func givenState(cmd *cobra.Command) (string, error) {
	if state := cmp.Or(cmd.Flag(stateFlag).Value.String(), os.Getenv(stateVariable)); state != "" {
		return filepath.Abs(state)
	}
	if base := os.Getenv("XDG_STATE_HOME"); base != "" {
		return filepath.Join(base, "vouch"), nil
	}
	home, err := os.UserHomeDir()
	return filepath.Join(home, ".local", "state", "vouch"), err
}

// findDevice prefers the flag, then the device whose mount holds one of the
// paths or the working directory, then the default.
func findDevice(cmd *cobra.Command, paths ...string) (target, error) {
	if !cmd.Flag(stateFlag).Changed {
		points, _ := mount.List()
		for _, path := range append(paths, ".") {
			for _, point := range points {
				if _, inside := placeIn(point.Dir, path); inside {
					return target{state: point.State, mount: point.Dir}, nil
				}
			}
		}
	}
	state, err := givenState(cmd)
	if err != nil {
		return target{}, err
	}
	settings, err := device.LoadSettings(state)
	return target{state: state, mount: settings.Mount}, err
}

// errEmptyPath is for what an unset variable leaves, which must not mean the working directory.
var errEmptyPath = cliutil.Usagef("a path is empty: name a file, or use . for this directory")

// findPath reads a path in the mount, or one as `vouch status` prints it. It need not exist.
func findPath(cmd *cobra.Command, arg string) (target, error) {
	if arg == "" {
		return target{}, errEmptyPath
	}
	found, err := findDevice(cmd, arg)
	if err != nil {
		return found, err
	}
	root := resolveAll(found.mount)
	first, _, _ := strings.Cut(arg, "/")
	printed := filepath.IsLocal(arg) && filepath.Clean(arg) != "."
	rest, inside := placeIn(root, arg)
	if inside && printed && !exists(first) && exists(filepath.Join(root, first)) {
		// A path pasted from a listing works from any directory of the mount, unless it names something of that directory.
		if inside, err = wasThere(cmd, found.state, rest); err != nil {
			return found, err
		}
	}
	switch {
	case inside:
		found.path = rest
	case printed:
		found.path = filepath.Clean(arg)
	default:
		return found, fmt.Errorf("%s is not inside the mount %s", arg, found.mount)
	}
	return found, nil
}

// wasThere reports whether a path that does not exist is still something for the command to act on.
func wasThere(cmd *cobra.Command, state, path string) (bool, error) {
	switch cmd.Name() {
	case "log", "cat", "restore", "rewind":
		return ask(cmd, state, device.CallHasHistory, path)
	case "discard":
		return ask(cmd, state, device.CallHasUnsent, path)
	}
	return false, nil
}

// placeIn returns where a path is below root. A link in the mount stands for itself, since it has a history of its own.
func placeIn(root, path string) (rest string, inside bool) {
	if rest, inside = relativeTo(root, resolve(path)); inside {
		return rest, true
	}
	return relativeTo(root, resolveAll(path))
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// maxLinks is how many the kernel follows in one path.
const maxLinks = 40

// resolve reads a path as the kernel does, though it need not exist: from the real working directory, and with each
// link followed before the next name is read. The last name is followed only if a slash comes after it.
func resolve(path string) string {
	at := "/"
	if !filepath.IsAbs(path) {
		var err error
		if at, err = syscall.Getwd(); err != nil { // It has been deleted.
			at, path = "/", os.Getenv("PWD")+"/"+path
		}
	}
	for links, more := 0, true; more; {
		var name string
		name, path, more = strings.Cut(path, "/")
		next := filepath.Join(at, name)
		if to, err := os.Readlink(next); err == nil && more && links < maxLinks {
			if links, path = links+1, to+"/"+path; filepath.IsAbs(to) {
				at = "/"
			}
		} else {
			at = next
		}
	}
	return at
}

// resolveAll follows the last name too.
func resolveAll(path string) string { return resolve(path + "/") }

func relativeTo(root, path string) (rest string, inside bool) {
	rest, inside = strings.CutPrefix(path+"/", root+"/")
	return strings.TrimSuffix(rest, "/"), inside
}
