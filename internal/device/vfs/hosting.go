package vfs

// Asking is how a share's client asked for a close.
type Asking uint8

const (
	// Unasked is the close of a file whose connection was lost.
	Unasked Asking = iota
	// Asked is also how the files of a killed program end.
	Asked
	// AskedAfterSync follows an fsync, with no write between.
	AskedAfterSync
)

// Hosting is a hosted device's FileSystem.
type Hosting interface {
	// Serves reports a Samba process that tells what its client does.
	Serves(p Process) bool
	// Order is an ioctl of such a process.
	Order(h Handle, order uint32) error
}

// HostedProcesses is a hosted device's Processes.
type HostedProcesses interface {
	// IsScratch reports a path that only a share's saves in progress use.
	IsScratch(path string, isDir bool) bool
}
