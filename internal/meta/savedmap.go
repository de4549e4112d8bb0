package meta

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"vouch/internal/clock"
	"vouch/internal/wire"
)

// A server keeps the newest map beside its settings, as it does its keys, and passes it on like any
// other. So the map that lists those keys outlives the loss of the data, and a recovery goes on from it.
const (
	savedMapFile     = "map"
	saveMapPatience  = 500 * time.Millisecond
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
	write func(path string, data []byte) error

	mu            sync.Mutex
	newest        *wire.ClusterMap // To be saved.
	saved, failed uint64           // Versions.
	written       chan struct{}    // Set while a writer runs, and closed by it.
	due           time.Time
	writers       sync.WaitGroup
}

// saveMap waits for the disk, but not for one that hangs: the control group applies nothing meanwhile.
func (s *Server) saveMap(m *wire.ClusterMap) {
	f := &s.mapFile
	f.mu.Lock()
	if m.GetVersion() <= f.saved || s.cfg.SettingsDir == "" {
		f.mu.Unlock()
		return
	}
	if m.Version > f.newest.GetVersion() {
		f.newest = m
	}
	if f.written == nil {
		f.written, f.due = make(chan struct{}), time.Now().Add(saveMapPatience)
		f.writers.Go(s.writeMap)
	}
	written, due := f.written, f.due
	f.mu.Unlock()
	select {
	case <-written:
	case <-clock.After(time.Until(due)):
	}
}

// writeMap ends once the newest map is saved, or has failed to be.
func (s *Server) writeMap() {
	f := &s.mapFile
	f.mu.Lock()
	defer f.mu.Unlock()
	for tried := (*wire.ClusterMap)(nil); tried != f.newest; {
		tried = f.newest
		f.mu.Unlock()
		encoded, _ := tried.MarshalVT() // Cannot fail.
		err := f.write(filepath.Join(s.cfg.SettingsDir, savedMapFile), append(s.mapSum(encoded), encoded...))
		f.mu.Lock()
		if err == nil {
			f.saved = tried.Version
		} else if f.failed != tried.Version {
			f.failed = tried.Version
			s.cfg.Logger.Warn("cannot keep the cluster map beside the settings", "error", err)
		}
	}
	close(f.written)
	f.written = nil
}

// shareMap takes up a map that a peer has passed on, which may be all there is of a rotation until there is a majority.
func (s *Server) shareMap(context.Context) { s.learn(s.host.Map()) }
