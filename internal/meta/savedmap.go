package meta

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"

	"vouch/internal/disk"
	"vouch/internal/wire"
)

// A server keeps the newest map beside its settings, as it does its keys, and passes it on like any
// other. So the map that lists those keys outlives the loss of the data, and a recovery goes on from it.
const (
	savedMapFile    = "map"
	saveMapInterval = 100 * time.Millisecond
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

// keepMapSaved runs until ctx ends.
func (s *Server) keepMapSaved(ctx context.Context) error {
	saved, failed := s.savedMap().GetVersion(), uint64(0)
	save := func(context.Context) {
		m := s.host.Map()
		if m.GetVersion() <= saved {
			return
		}
		encoded, _ := m.MarshalVT() // Cannot fail.
		if err := disk.WritePrivateFile(filepath.Join(s.cfg.SettingsDir, savedMapFile), append(s.mapSum(encoded), encoded...)); err == nil {
			saved = m.Version
		} else if failed != m.Version {
			failed = m.Version
			s.cfg.Logger.Warn("cannot keep the cluster map beside the settings", "error", err)
		}
	}
	defer save(ctx)
	return every(ctx, saveMapInterval, save)
}
