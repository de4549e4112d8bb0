// Package process tells the core about the programs that use the mount: which process a
// thread belongs to, and how each is doing or has ended. What it cannot learn, for lack
// of rights or of descriptors, it reports as unknown.
package process
