package fleet

import (
	"context"
	"fmt"

	"vouch/internal/sim/check"
	"vouch/internal/sim/workload"
	"vouch/internal/wire"
)

// removeMembers plays the remove_members events, on the leading machine.
func (m *machine) removeMembers(ctx context.Context) error {
	for _, hit := range m.Plan.Hits {
		if hit.Kind != workload.RemoveMembers || m.admin == nil || !m.sleepUntil(ctx, hit.From) {
			continue
		}
		for _, device := range hit.Victims {
			if err := m.removeMember(ctx, hit.Folder, device); err != nil {
				return fmt.Errorf("remove %s from %s: %w", deviceName(device), workload.FolderName(hit.Folder), err)
			}
		}
	}
	return nil
}

func (m *machine) removeMember(ctx context.Context, folder, device int) error {
	ctx, cancel := context.WithTimeout(ctx, m.Plan.Duration.Duration+drainTimeout)
	defer cancel()
	removal := check.Removal{Device: int32(device), Asked: m.recorder.Now()}
	none := &wire.Membership{Folder: workload.FolderName(folder), Device: deviceName(device), Permission: wire.Permission_NONE}
	if err := m.admin.Change(ctx, &wire.Change{Memberships: []*wire.Membership{none}}); err != nil {
		return err
	}
	removal.Done = m.recorder.Now()
	m.recorder.Record(func(h *check.History) { f := h.Folder(folder); f.Removals = append(f.Removals, removal) })
	return nil
}
