package vfs

import "io/fs"

// Promises are the calls by which a front end answers for new files before the core has them.
type Promises interface {
	// Foresee reports a directory in which nothing would refuse some thousands of new files, and every program means the same by a name.
	Foresee(directory Node) (Foreseen, bool)
	// IsClear reports a program whose new files a restart could judge as well as this run can.
	IsClear(Process) bool
	// CreateAs and MkdirAs fail unless the name is free.
	CreateAs(as Numbers, p Process, directory Node, name string, flags int, mode fs.FileMode) (Attr, Handle, error)
	MkdirAs(as Numbers, directory Node, name string, mode fs.FileMode) (Attr, error)
	// CutOff leaves a file from CreateAs as a restart would have found it: held, unless it has been judged.
	CutOff(Node)
	// InDoubt reports an index that is being rebuilt.
	InDoubt() bool
}

// Numbers are those that something new was answered with. A file's handle has its node's number.
type Numbers struct {
	Node  Node
	Inode uint64
}

// Foreseen is such a directory.
type Foreseen struct {
	Attr    Attr
	Path    string
	Cookies []uint64 // Of its names, in order.
}
