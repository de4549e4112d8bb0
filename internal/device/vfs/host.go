package vfs

import (
	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/seen"
)

// Process identifies a process, whichever of its threads calls. Zero is nobody,
// as when the kernel writes back mapped pages.
type Process = seen.Process

// ProcessInfo describes a running process. Its start is counted as by Kernel.Fence.
type ProcessInfo = seen.ProcessInfo

// Processes answers questions about the applications that use the mount.
type Processes interface {
	// Describe reports false only for a process that is known to be gone.
	Describe(p Process) (info ProcessInfo, alive bool)
	// Running lists every process that may have used the mount.
	Running() []Process
	// Watch follows a process that is making a call.
	Watch(p Process) finished.Watch
}

// Kernel hears of changes that did not come through the mount. Its methods are
// called with the core locked, so they must only take note, except for Expect.
type Kernel interface {
	// Expect returns once the kernel has dropped what is about to change, and has it cache none of that until done is called.
	// The notices below come after a change, so by themselves they would let a program see it beside what an earlier one replaced.
	Expect(changes []Cached) (done func())
	// InvalidateName says that a name appeared, vanished or leads to another node.
	InvalidateName(directory Node, name string)
	// InvalidateNode says that attributes, content or a listing changed.
	InvalidateNode(node Node)
	// InvalidateAttributes says that nothing but attributes changed.
	InvalidateAttributes(node Node)
	// DirectoryMoved says that a directory has left a name, or come to one. The parent is zero if the kernel does not know it.
	// InvalidateName would unmount all that is mounted beneath it, and leave a working directory there with no path.
	// That goes for the new name too, where a lookup may have put it before the notice comes.
	DirectoryMoved(directory, parent Node, name string)
	// DropPages says that a large file is about to lose its name.
	DropPages(node Node)
	// Fence returns a test of ProcessInfo.Started. It fails only for a process that
	// started after the kernel had heard all of the above, and so never saw the names as they were.
	Fence() (mayPredate func(started uint64) bool)
}

// Cached is a name in a directory, and the directory's listing. With no name, it is a node's attributes.
type Cached struct {
	Node   Node
	Name   string
	IsFile bool // The name is that of a file now.
}
