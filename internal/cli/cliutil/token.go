package cliutil

import (
	"io"
	"os"

	"vouch/internal/config"
)

// ReadToken returns an argument, or all of standard input for "-".
func ReadToken(arg string, stdin io.Reader) (string, error) {
	const longestToken = 1 << 20
	if arg != "-" {
		return arg, nil
	}
	raw, err := io.ReadAll(io.LimitReader(stdin, longestToken))
	if err != nil {
		return "", err
	}
	text, err := config.Text(raw)
	return string(text), err
}

// ReadSecretFile returns a file's text, or all of standard input for "-".
func ReadSecretFile(path string, stdin io.Reader) (string, error) {
	if path == "-" {
		return ReadToken(path, stdin)
	}
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	return ReadToken("-", file)
}
