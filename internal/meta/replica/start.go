package replica

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"vouch/internal/disk"
	"vouch/internal/meta/replica/consensus"
	"vouch/internal/meta/replica/store"
)

// startedMarker is a file in the settings directory. It says that this server
// has had a store before.
const startedMarker = "started"

// runOnce serves from one opening of the store, until it fails or ctx ends.
func (h *Host) runOnce(ctx context.Context) error {
	st, err := h.disk.Open(h.cfg.Logger)
	if err != nil {
		return err
	}
	defer st.Close()
	if err := h.found(ctx, st); err != nil {
		return err
	}
	stored, err := st.Load()
	if err != nil {
		return err
	}
	r := newRun(ctx, h, st)
	err = r.serve(stored)
	r.close()
	if failure := st.Err(); failure != nil { // Whatever else went wrong followed from it.
		return failure
	}
	return err
}

// found gives an empty store the groups that this server was founded with.
func (h *Host) found(ctx context.Context, st *store.Store) error {
	marker := filepath.Join(h.cfg.SettingsDir, startedMarker)
	_, err := os.Stat(marker)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	startedBefore := h.started || err == nil && h.cfg.SettingsDir != ""
	cluster, restore := h.cfg.Dialer.Credentials.Cluster(), h.cfg.Founding.GetRestore()
	// A restored cluster shares its authority with the one that was lost, and must not take up that one's disks.
	if number := cmp.Or(restore.GetNumber(), h.cfg.Restore); number != 0 {
		cluster = binary.BigEndian.AppendUint64(slices.Clip(cluster), number)
	}
	if st.Fresh() {
		groups := h.foundingGroups(startedBefore)
		if restore != nil && !startedBefore {
			if err := h.awaitLoads(ctx, st, groups); errors.Is(err, errOpened) {
				groups = h.foundingGroups(true)
			} else if err != nil {
				return err
			}
		}
		if err := st.Found(cluster, groups); err != nil {
			return err
		}
	}
	if err := st.CheckCluster(cluster); err != nil {
		return err
	}
	if !startedBefore && h.cfg.SettingsDir != "" {
		if err := disk.WritePrivateFile(marker, []byte("1\n")); err != nil {
			return err
		}
	}
	h.started = true
	return nil
}

func (h *Host) foundingGroups(lost bool) map[uint32]consensus.Stored {
	groups := map[uint32]consensus.Stored{}
	for _, group := range h.cfg.Founding.GetGroups() {
		if slices.Contains(group.Servers, h.cfg.Name) {
			groups[group.Id] = consensus.Founded(group.Servers, lost)
		}
	}
	return groups
}
