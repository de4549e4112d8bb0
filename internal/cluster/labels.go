package cluster

import (
	"context"
	"fmt"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// LabelNames lists a folder's labels, oldest first.
func (a *Admin) LabelNames(ctx context.Context, folder *wire.Folder) (names []string, _ error) {
	labels, err := a.Meta.Labels(ctx, &wire.LabelsRequest{Folder: folder.Id})
	if rpc.CodeOf(err) == rpc.Invalid { // A server that lacks the call has none.
		return nil, nil
	}
	for _, label := range labels.GetAll() {
		names = append(names, label.Name)
	}
	return names, err
}

// RemoveLabels stops at the first that fails.
func (a *Admin) RemoveLabels(ctx context.Context, folder *wire.Folder, names []string) error {
	for _, name := range names {
		if err := a.audited(ctx, fmt.Sprintf("remove the label %.100q of %q", name, folder.Name), func() (string, error) {
			_, err := a.Meta.Label(ctx, &wire.LabelRequest{Folder: folder.Id, Name: name, Remove: true, Device: a.author()})
			return "", err
		}); err != nil {
			return err
		}
	}
	return nil
}
