package vfs

// Past is set in the nodes and handles of a folder's past. Nobody tells the kernel when one of those goes.
const Past = 1 << 59

// IsPast reports such a node.
func (n Node) IsPast() bool { return n&Past != 0 }

// IsPast reports such a handle.
func (h Handle) IsPast() bool { return h&Past != 0 }
