// Package wire is where devices and servers meet: the shared values, their
// limits, and the calls that carry them.
package wire

//go:generate go tool -modfile=../../tools/generate/go.mod buf generate
