//go:build !linux

package heap

func releaseProgram() {}
