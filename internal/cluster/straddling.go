package cluster

import (
	"context"
	"fmt"

	"vouch/internal/decisions"
	"vouch/internal/rewind"
	"vouch/internal/wire"
)

// A backup has each shard as of another instant, so of a move between folders it can have the deletion and lack the copy.

// putBackStraddlers undoes each such deletion since a backup began. It may be repeated.
func (a *Admin) putBackStraddlers(ctx context.Context, beganNs int64, tell func(string)) error {
	folders, err := a.allFolders(ctx)
	if err != nil {
		return err
	}
	for _, folder := range folders {
		plan, err := a.planPutBack(ctx, folder.Id, beganNs)
		if err != nil {
			return err
		}
		report, err := plan.Apply(func(ops []*wire.Op) ([]*wire.Outcome, error) {
			return a.recommit(ctx, &wire.Order{Folder: folder}, ops, nil)
		})
		if err != nil || len(report.Setbacks) > 0 { // A block that the backup lacks must not stop a restore.
			tell(fmt.Sprintf("Files that left %q during the backup may be only in its history. Look for them with 'vouch log'.", folder.Name))
		} else if len(plan) > 0 {
			tell(fmt.Sprintf("Files that left %q during the backup, which lacks their copies, are back there: %d, such as %q.", folder.Name, len(plan), plan[0].Path))
		}
	}
	return ctx.Err()
}

func (a *Admin) planPutBack(ctx context.Context, folder uint64, beganNs int64) (plan rewind.Plan, _ error) {
	history, err := a.history(ctx, folder)
	if err != nil || history.Recalled <= history.Expired.GetSeq() {
		return nil, err
	} else if lastNs, err := history.TimeOf(history.Recalled); err != nil || lastNs < beganNs {
		return nil, err
	}
	moves := decisions.MovesOut{SinceNs: beganNs}
	if err := a.eachRevision(ctx, &wire.HistoryRequest{Folder: folder}, moves.Add); err != nil {
		return nil, err
	}
	holders, _ := a.holdersElsewhere(ctx, folder, moves.Contents()) // A copy that is not found costs a spare file.
	var copies []*wire.Revision
	for _, h := range holders {
		copies = append(copies, h.matches...)
	}
	return moves.Undo(copies, randomID), nil
}
