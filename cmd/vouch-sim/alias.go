package main

import (
	"os"
	"path/filepath"

	"vouch/internal/cli"
	"vouch/internal/cli/cliutil"
)

// actAsVouch makes this program be vouch when it is run under that name, so it
// can start a demo of its own version with no other file at hand.
func actAsVouch() {
	if filepath.Base(os.Args[0]) == "vouch" {
		os.Exit(cliutil.Main(cli.Root()))
	}
}

// copyAsVouch gives this program that name in dir. A link would not do: a demo starts its nodes by its real name.
func copyAsVouch(dir string) (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	path, err := filepath.Abs(filepath.Join(dir, "vouch"))
	if err != nil {
		return "", err
	}
	program, err := os.ReadFile(self)
	if err != nil {
		return "", err
	}
	return path, os.WriteFile(path, program, 0o700)
}
