package losthistory

import "vouch/internal/wire"

// Pages fetches the page of a snapshot that a token names, or the first.
type Pages func(page []byte) (*wire.SnapshotReply, error)

// Each visits a page and all that follow it.
func (next Pages) Each(page *wire.SnapshotReply, visit func(*wire.SnapshotReply) error) (err error) {
	for ; err == nil; page, err = next(page.NextPage) {
		if err = wire.CheckRevisions(page.Revisions); err == nil {
			err = visit(page)
		}
		if err != nil || len(page.NextPage) == 0 {
			break
		}
	}
	return err
}
