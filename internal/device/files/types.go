package files

import (
	"vouch/internal/device/files/setup"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/finished"
	"vouch/internal/device/vfs"
)

// The words of package setup.
type (
	Config   = setup.Config
	Observer = setup.Observer
	Remote   = setup.Remote
)

// Watch brings news of a process.
type Watch = finished.Watch

// Unwatched is for a process of which only its closes tell anything.
var Unwatched Watch = finished.Steady{State: finished.Unknown}

// Subscription is a folder that the device follows.
type Subscription = entry.Subscription

var _ vfs.FileSystem = (*Core)(nil)

// The words of package vfs.
type (
	Attr        = vfs.Attr
	Cached      = vfs.Cached
	Change      = vfs.Change
	Closer      = vfs.Closer
	DirEntry    = vfs.DirEntry
	Handle      = vfs.Handle
	Kernel      = vfs.Kernel
	Lineage     = vfs.Lineage
	Node        = vfs.Node
	Process     = vfs.Process
	ProcessInfo = vfs.ProcessInfo
	Processes   = vfs.Processes
	RenameMode  = vfs.RenameMode
	XattrMode   = vfs.XattrMode
)

// The values of package vfs.
const (
	Root         = vfs.Root
	Replace      = vfs.Replace
	NoReplace    = vfs.NoReplace
	Exchange     = vfs.Exchange
	XattrAny     = vfs.XattrAny
	XattrCreate  = vfs.XattrCreate
	XattrReplace = vfs.XattrReplace
)
