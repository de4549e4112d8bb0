// Package mount shows a device's files to applications through FUSE. It only
// translates: every decision about a file is the core's.
//
// The core needs a Mount before it opens, to report changes to, and must take over what an earlier
// client left open before sync changes anything. So a Mount is made in three steps: New, Attach and Serve.
package mount

// Point is a device's mount, as the system lists it. Both paths are absolute.
type Point struct{ State, Dir string }

// Config says what to mount, and for whom.
type Config struct {
	Point
	// Memory is a directory that lasts until the machine stops, or is empty.
	Memory string
	// Keeps says that this program runs tether.Keep when asked, so that the connection can outlast the process.
	Keeps bool
	// AllowOther lets other users in, as the files' modes allow.
	AllowOther bool
	// User and Group own every file.
	User, Group uint32
}
