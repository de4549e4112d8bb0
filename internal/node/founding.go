package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"

	"vouch/internal/disk"
	"vouch/internal/wire"
)

const (
	foundingFile   = "founding.json"
	foundingFormat = 2
	restoreFile    = "restored"
)

// founding is the file. In format 1 it was the map alone, which has no "format".
type founding struct {
	Format int             `json:"format"`
	Map    json.RawMessage `json:"map"`
}

// SaveFounding gives a founding metadata server the map that its cluster starts with.
func SaveFounding(dir string, first *wire.ClusterMap) error {
	text, err := protojson.Marshal(first)
	if err == nil {
		text, err = json.Marshal(founding{foundingFormat, text})
	}
	if err != nil {
		return err
	}
	return disk.WritePrivateFile(filepath.Join(dir, foundingFile), text)
}

// loadFounding returns nil on a server that joined later.
func loadFounding(dir string) (*wire.ClusterMap, error) {
	path := filepath.Join(dir, foundingFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	file, first := founding{Format: 1}, &wire.ClusterMap{}
	switch err = json.Unmarshal(text, &file); {
	case err != nil:
	case file.Format == 1:
		err = protojson.Unmarshal(text, first)
	case file.Format == foundingFormat:
		err = protojson.Unmarshal(file.Map, first)
	default:
		err = fmt.Errorf("format %d is not one that this build reads", file.Format)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return first, nil
}

// SaveRestore tells a server that joins later which restore began its cluster, so that it refuses the lost one's disks.
func SaveRestore(dir string, number uint64) error {
	return disk.WritePrivateFile(filepath.Join(dir, restoreFile), fmt.Appendln(nil, number))
}

// loadRestore returns zero if there is no such file.
func loadRestore(dir string) (uint64, error) {
	path := filepath.Join(dir, restoreFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	number, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", path, err)
	}
	return number, nil
}
