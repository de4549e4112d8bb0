// Package mount shows a device's files to applications through FUSE. It only
// translates: every decision about a file is the core's.
//
// The core needs a Mount before it opens, to report changes to, so a Mount is
// made in two steps: New, then Serve.
package mount

// Point is a device's mount, as the system lists it.
type Point struct{ State, Dir string }
