package vfs

import "vouch/internal/device/finished"

// Nobody is the Processes and the Kernel of a file system with no front end.
type Nobody struct{}

func (Nobody) Describe(Process) (ProcessInfo, bool) { return ProcessInfo{Stamp: 1}, true }
func (Nobody) Running() []Process                   { return nil }
func (Nobody) Watch(Process) finished.Watch         { return finished.Steady{State: finished.Unknown} }
func (Nobody) InvalidateName(Node, string)          {}
func (Nobody) InvalidateNode(Node)                  {}
func (Nobody) InvalidateAttributes(Node)            {}
func (Nobody) DirectoryMoved(Node, Node, string)    {}
func (Nobody) DropPages(Node)                       {}
func (Nobody) Expect([]Cached) func()               { return func() {} }
func (Nobody) Fence() func(uint64) bool             { return func(uint64) bool { return true } }
