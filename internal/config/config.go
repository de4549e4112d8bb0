// Package config reads and writes the text files that people edit.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"vouch/internal/disk"
)

// Text returns a file's bytes as UTF-8, honouring and dropping a byte order mark.
func Text(raw []byte) ([]byte, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), raw)
	return text, err
}

// Load fills settings from a TOML file. Fields that the file leaves out keep
// their values. An unknown key is an error that names it.
func Load(path string, settings any) error {
	raw, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := Parse(raw, settings); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Parse is Load for a file that has already been read.
func Parse(raw []byte, settings any) error {
	text, err := Text(raw)
	if err != nil {
		return err
	}
	err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(settings)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d: unknown key %q", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := malformed.Position()
		return fmt.Errorf("line %d: %w\n%s", line, err, malformed.String())
	}
	return err
}

// Save durably writes settings as TOML, readable by their owner alone.
func Save(path string, settings any) error {
	text, err := toml.Marshal(settings)
	if err != nil {
		return err
	}
	return disk.WritePrivateFile(path, text)
}
