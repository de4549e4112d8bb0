// Package finished decides whether the programs that wrote a file ended the write on
// purpose. Publishing needs evidence that they did: what cannot be learnt is doubt.
//
// A Use takes the events of one open file, which a program may share with its children,
// and judges them once the last descriptor is gone. Times and news of programs come from the caller.
package finished
