package points

import (
	"context"

	"vouch/internal/wire"
)

// SetHorizon gives up the points before one. The caller then checks that it is the owner, before anything is deleted.
func (s Store) SetHorizon(ctx context.Context, oldest *wire.RestorePoint) error {
	return s.Vault.PutNote(ctx, ID{s.Owner, oldest.TimeNs}.horizon(), nil)
}

// Unneeded returns some of the notes that only points before the horizon need, those points first.
func (s Store) Unneeded(ctx context.Context, oldest *wire.RestorePoint) (names []string, _ error) {
	id := ID{s.Owner, oldest.TimeNs}
	type span struct{ dir, after, before string }
	spans := []span{
		{pointsDir, "", ownerDir(pointsDir, s.Owner)},
		{ownerDir(pointsDir, s.Owner), id.Name(), "~"},
		{metaDir, "", ownerDir(metaDir, s.Owner)},
		{horizonsDir, "", id.horizon()},
		{s.groupDir(wire.ControlGroup), "", s.groupDir(wire.ControlGroup) + "/" + timeName(oldest.ControlFloorNs)},
	}
	for i, ref := range oldest.Shards {
		dir := s.groupDir(uint32(i + 1))
		spans = append(spans, span{dir, "", dir + "/" + timeName(ref.StartNs)})
	}
	for _, span := range spans {
		listed, err := s.Vault.Bucket.List(ctx, span.dir, span.after, listPage)
		if err != nil {
			return nil, err
		}
		for _, o := range listed {
			if o.Name < span.before {
				names = append(names, o.Name)
			}
		}
		if len(names) >= listPage {
			break
		}
	}
	return names, nil
}
