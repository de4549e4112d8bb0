package console

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"vouch/internal/access"
	"vouch/internal/wire"
)

// shownOf returns the "shown" field of each member, since their list has only names.
func (c *console) shownOf(ctx context.Context, members []*wire.Membership) ([]string, error) {
	const atOnce = 8
	shown := make([]string, len(members))
	var asking errgroup.Group
	asking.SetLimit(atOnce)
	for i, m := range members {
		kind, name := "device", m.Device
		if party := access.ParseWho(m.Device); party != nil {
			kind, name = access.Word(party.Kind), party.Name
		}
		asking.Go(func() error {
			id, err := c.idOf(ctx, kind, name)
			shown[i] = fmt.Sprint(kind, " ", id, " ", name)
			return err
		})
	}
	return shown, asking.Wait()
}
