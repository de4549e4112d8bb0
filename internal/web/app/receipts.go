package app

import (
	"context"
	"encoding/json"
	"net/http"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"vouch/internal/cli/cliutil"
	"vouch/internal/rpc"
	"vouch/internal/web/save"
	"vouch/internal/wire"
)

// After a restore only an upload's author may still have its bytes, and a front keeps nothing. So the browser keeps a
// receipt for each, and hands back those from before the cluster's last restore. static/receipts.js is the other side.

const receiptsAtOnce = 16

// lostUpload is the answer to a receipt that the servers no longer bear out.
type lostUpload struct {
	Name    string `json:"name"`
	Address string `json:"address,omitempty"` // Where to upload it again, if the person may.
}

// checkReceipts answers each in its turn, with null if its upload is there.
func (a *App) checkReceipts(ctx context.Context, w http.ResponseWriter, r *http.Request, me *person) error {
	var receipts []save.Receipt
	if err := json.NewDecoder(r.Body).Decode(&receipts); err != nil {
		return rpc.Errorf(rpc.Invalid, "those are no receipts: %v", err)
	}
	lost := make([]*lostUpload, len(receipts))
	var checks errgroup.Group
	checks.SetLimit(receiptsAtOnce)
	for i, receipt := range receipts {
		at := slices.IndexFunc(me.Grants, func(g *wire.Grant) bool { return g.Folder.Id == receipt.Folder })
		if at < 0 { // The backup may lack the folder, or the grant.
			lost[i] = &lostUpload{Name: cliutil.Text(path.Join(receipt.FolderName, string(receipt.Path)))}
			continue
		}
		checks.Go(func() error {
			f := a.folderOf(me, me.Grants[at])
			isKept, err := receipt.IsKept(ctx, f.whole)
			if err == nil && !isKept {
				if lost[i] = (&lostUpload{Name: cliutil.Text(path.Join(f.title, string(receipt.Path)))}); f.mayBeChanged() {
					lost[i].Address = f.address(string(receipt.Path))
				}
			}
			return err
		})
	}
	err := checks.Wait()
	if err == nil {
		answer(w, http.StatusOK, lost)
	}
	return err
}
