package vfs

import "vouch/internal/device/rules/finished"

// Nobody stands in for the kernel and the programs, where nothing is mounted.
var Nobody nobody

type nobody struct{}

func (nobody) Describe(Process) (ProcessInfo, bool) { return ProcessInfo{Stamp: 1}, true }
func (nobody) Running() []Process                   { return nil }
func (nobody) Watch(Process) finished.Watch         { return finished.Steady{State: finished.Unknown} }
func (nobody) InvalidateName(Node, string)          {}
func (nobody) InvalidateNode(Node)                  {}
func (nobody) InvalidateAttributes(Node)            {}
func (nobody) DirectoryMoved(Node, Node, string)    {}
func (nobody) DropPages(Node)                       {}
func (nobody) Expect([]Cached) func()               { return func() {} }
func (nobody) Fence() func(uint64) bool             { return func(uint64) bool { return true } }
