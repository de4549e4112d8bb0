package devicecmd

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/device"
	"vouch/internal/device/mount"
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
			path = resolve(path)
			for _, point := range points {
				if _, inside := relativeTo(point.Dir, path); inside {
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
	for _, path := range []string{resolve(arg), resolveAll(arg)} {
		if rest, inside := relativeTo(root, path); inside {
			found.path = printedForm(root, rest, arg)
			return found, nil
		}
	}
	if !filepath.IsLocal(arg) || filepath.Clean(arg) == "." {
		return found, fmt.Errorf("%s is not inside the mount %s", arg, found.mount)
	}
	found.path = filepath.Clean(arg)
	return found, nil
}

// printedForm lets a path pasted from a listing work from any directory of the
// mount, when that is the only reading under which its first name exists.
func printedForm(root, rest, arg string) string {
	first, _, _ := strings.Cut(arg, "/")
	if filepath.IsLocal(arg) && !exists(first) && exists(filepath.Join(root, first)) {
		return filepath.Clean(arg)
	}
	return rest
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// resolve follows links on the way to a path, but not the path itself, which
// may be a link with a history of its own.
func resolve(path string) string {
	path, _ = filepath.Abs(path)
	return filepath.Join(resolveAll(filepath.Dir(path)), filepath.Base(path))
}

// resolveAll follows links as far as the path exists.
func resolveAll(path string) string {
	path, _ = filepath.Abs(path)
	if resolved, err := filepath.EvalSymlinks(path); err == nil || path == filepath.Dir(path) {
		return cmp.Or(resolved, path)
	}
	return resolve(path)
}

func relativeTo(root, path string) (rest string, inside bool) {
	rest, inside = strings.CutPrefix(path+"/", root+"/")
	return strings.TrimSuffix(rest, "/"), inside
}
