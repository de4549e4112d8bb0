package blocks

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"vouch/internal/clock"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

// Another cluster's blocks are all garbage here, so collection would erase its disk. A disk therefore
// says whose it is, in a file of two hashes: that of the cluster's first authority, and that of the first hash.
// A restored cluster keeps its authority, so its label is the same, and the last map that a disk knew tells the two apart.

const (
	labelFile = "cluster"
	mapPause  = 100 * time.Millisecond
)

func labelOf(owner wire.Hash) []byte {
	return wire.JoinHashes([]wire.Hash{owner, wire.Sum(owner[:])})
}

func (s *Server) ownLabel() []byte { return labelOf(wire.Sum(s.cfg.Dialer.Credentials.Cluster())) }

func (s *Server) errForeign() error {
	return fmt.Errorf("%s belongs to another cluster; use that cluster's settings, or give this server an empty directory", s.cfg.FS.Path(""))
}

// checkLabel refuses another cluster's disk. A label that has rotted counts as none.
func (s *Server) checkLabel() (labelled bool, _ error) {
	found := make([]byte, 2*wire.HashSize)
	file, err := s.cfg.FS.OpenFile(labelFile, os.O_RDONLY, 0)
	if err == nil {
		defer file.Close()
		_, err = file.ReadAt(found, 0)
	}
	switch {
	case err != nil && !disk.IsAbsence(err) && !errors.Is(err, io.EOF) && !disk.MayBeDamage(err):
		return false, err
	case !bytes.Equal(found, labelOf(wire.Hash(found))):
		return false, nil
	case !bytes.Equal(found, s.ownLabel()):
		return false, s.errForeign()
	}
	return true, nil
}

// adopt labels a disk, unless the last map that it knew shows that it is another cluster's.
// A later restore, such as a rehearsal, is another: no delete here could pass its stamps. So is the cluster that
// this one was restored from, unless an administrator has given it up.
func (s *Server) adopt(ctx context.Context, last *wire.ClusterMap, labelled bool) error {
	if !mayList(last, s.cfg.Dialer.Credentials.Peer().Key) {
		for s.meta.Map() == nil {
			if !clock.Sleep(ctx, mapPause) {
				return nil
			}
		}
		now := s.meta.Map()
		related := labelled || slices.ContainsFunc(now.KeysSoFar(), func(key []byte) bool { return mayList(last, key) })
		if !related || last.Restore.GetNumber() > now.Restore.GetNumber() {
			return s.errForeign()
		} else if last.Restore.GetNumber() < now.Restore.GetNumber() && now.Restore.EmptyDisks {
			return fmt.Errorf("%s belongs to another cluster, from which this one was restored; give this server an empty directory. "+
				"If that cluster is lost for good, 'vouch admin restore init --take-disks' makes one that keeps its disks", s.cfg.FS.Path(""))
		}
	}
	if labelled {
		return nil
	}
	if err := s.writeLabel(); err != nil { // A full disk must still serve.
		s.cfg.Logger.Warn("cannot record which cluster this disk belongs to", "error", err)
	}
	return nil
}

// mayList is false only if a map lists servers' keys, and this is not among them.
func mayList(m *wire.ClusterMap, key []byte) bool {
	keyed := slices.DeleteFunc(slices.Clone(m.GetServers()), func(s *wire.Server) bool { return len(s.PublicKey) == 0 })
	return len(keyed) == 0 || slices.ContainsFunc(keyed, func(s *wire.Server) bool { return bytes.Equal(s.PublicKey, key) })
}

func (s *Server) writeLabel() error {
	file, err := s.cfg.FS.OpenFile(labelFile, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(s.ownLabel(), 0)
	return errors.Join(err, file.Sync(), file.Close(), s.cfg.FS.SyncDir("."))
}
