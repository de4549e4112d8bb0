// Package version names the running build.
package version

import "runtime/debug"

// stamped is set by the packager, with -ldflags -X.
var stamped string

// String returns the package's version, or the commit that go build recorded.
func String() string {
	if stamped != "" {
		return stamped
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "(devel)" && info.Main.Version != "" {
		return info.Main.Version
	}
	return "development"
}
