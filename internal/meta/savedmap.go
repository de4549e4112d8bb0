package meta

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"vouch/internal/disk"
	"vouch/internal/wire"
)

// A server keeps the newest map beside its settings, as it does its keys, and passes it on like any
// other. So the map that lists those keys outlives the loss of the data, and a recovery goes on from it.
const (
	savedMapFile     = "map"
	shareMapInterval = 100 * time.Millisecond
)

// mapSum also keeps another cluster's file from being read.
func (s *Server) mapSum(encoded []byte) []byte {
	sum := wire.Sum(slices.Concat(s.cfg.Dialer.Credentials.Cluster(), encoded))
	return sum[:]
}

// savedMap returns nil if there is none, or it is damaged.
func (s *Server) savedMap() *wire.ClusterMap {
	text, err := os.ReadFile(filepath.Join(s.cfg.SettingsDir, savedMapFile))
	m := &wire.ClusterMap{}
	if err != nil || len(text) < wire.HashSize || !bytes.Equal(text[:wire.HashSize], s.mapSum(text[wire.HashSize:])) || m.UnmarshalVT(text[wire.HashSize:]) != nil {
		return nil
	}
	return m
}

// mapFile is how far the saving has got.
type mapFile struct {
	mu            sync.Mutex
	saved, failed uint64 // Versions.
}

func (s *Server) saveMap(m *wire.ClusterMap) {
	f := &s.mapFile
	f.mu.Lock()
	defer f.mu.Unlock()
	if m.GetVersion() <= f.saved || s.cfg.SettingsDir == "" {
		return
	}
	encoded, _ := m.MarshalVT() // Cannot fail.
	if err := disk.WritePrivateFile(filepath.Join(s.cfg.SettingsDir, savedMapFile), append(s.mapSum(encoded), encoded...)); err == nil {
		f.saved = m.Version
	} else if f.failed != m.Version {
		f.failed = m.Version
		s.cfg.Logger.Warn("cannot keep the cluster map beside the settings", "error", err)
	}
}

// shareMap takes up a map that a peer has passed on, which may be all there is of a rotation until there is a majority.
func (s *Server) shareMap(context.Context) { s.learn(s.host.Map()) }
