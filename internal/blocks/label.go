package blocks

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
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
// A restored cluster keeps its authority, so its label is the same, and a second pair, over the number of its restore, tells the two apart.
// On a disk from before that pair, the last map that it knew does.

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

// label is what a disk says of itself.
type label struct {
	found   bool
	restore *uint64
}

// checkLabel refuses another cluster's disk. A pair that has rotted counts as none.
func (s *Server) checkLabel() (label, error) {
	const pair = 2 * wire.HashSize
	found := make([]byte, 2*pair)
	file, err := s.cfg.FS.OpenFile(labelFile, os.O_RDONLY, 0)
	if err == nil {
		defer file.Close()
		_, err = file.ReadAt(found, 0)
	}
	switch owner, restore := found[:pair], found[pair:]; {
	case err != nil && !disk.IsAbsence(err) && !errors.Is(err, io.EOF) && !disk.MayBeDamage(err):
		return label{}, err
	case !bytes.Equal(owner, labelOf(wire.Hash(owner))):
		return label{}, nil
	case !bytes.Equal(owner, s.ownLabel()):
		return label{}, s.errForeign()
	case !bytes.Equal(restore, labelOf(wire.Hash(restore))):
		return label{found: true}, nil
	default:
		return label{true, new(binary.BigEndian.Uint64(restore))}, nil
	}
}

// adopt labels a disk, unless its label or the last map that it knew shows that it is another cluster's.
// A later restore, such as a rehearsal, is another: no delete here could pass its stamps. So is the cluster that
// this one was restored from, unless an administrator has given it up.
func (s *Server) adopt(ctx context.Context, last *wire.ClusterMap, l label) error {
	now, known := last, len(last.GetServers()) > 0
	if !known || !mayList(last, s.cfg.Dialer.Credentials.Peer().Key) {
		for s.meta.Map() == nil {
			if !clock.Sleep(ctx, mapPause) {
				return nil
			}
		}
		now = s.meta.Map()
		restore := max(*cmp.Or(l.restore, new(uint64)), last.GetRestore().GetNumber())
		related := l.found || !known || slices.ContainsFunc(now.KeysSoFar(), func(key []byte) bool { return mayList(last, key) })
		if !related || restore > now.Restore.GetNumber() {
			return s.errForeign()
		} else if (l.found || known) && restore < now.Restore.GetNumber() && now.Restore.EmptyDisks {
			return fmt.Errorf("%s belongs to another cluster, from which this one was restored; give this server an empty directory. "+
				"If that cluster is lost for good, 'vouch admin restore init --take-disks' makes one that keeps its disks", s.cfg.FS.Path(""))
		}
	}
	if l.restore != nil && *l.restore >= now.Restore.GetNumber() {
		return nil
	}
	if err := s.writeLabel(now.Restore.GetNumber()); err != nil { // A full disk must still serve.
		s.cfg.Logger.Warn("cannot record which cluster this disk belongs to", "error", err)
	}
	return nil
}

// mayList is false only if a map lists servers' keys, and this is not among them.
func mayList(m *wire.ClusterMap, key []byte) bool {
	keyed := slices.DeleteFunc(slices.Clone(m.GetServers()), func(s *wire.Server) bool { return len(s.PublicKey) == 0 })
	return len(keyed) == 0 || slices.ContainsFunc(keyed, func(s *wire.Server) bool { return bytes.Equal(s.PublicKey, key) })
}

func (s *Server) writeLabel(restore uint64) error {
	var number wire.Hash
	binary.BigEndian.PutUint64(number[:], restore)
	file, err := s.cfg.FS.OpenFile(labelFile, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(append(s.ownLabel(), labelOf(number)...), 0)
	return errors.Join(err, file.Sync(), file.Close(), s.cfg.FS.SyncDir("."))
}
