package blockclient

import (
	"context"
	"slices"

	"vouch/internal/wire"
)

// ErrInReserve means that the servers keep their last room for other folders.
var ErrInReserve = (&wire.Deferral{
	Reason: wire.InReserve,
	Message: "the servers are nearly full, and this folder has had its share of the last room. " +
		"Ask an administrator to add room, or to drop the folder's history once you have deleted what is not needed",
}).Err()

// Stopped reports whether the reserve leaves a folder too few servers. One that does not answer before ctx ends takes nothing.
func (c *Client) Stopped(ctx context.Context, folder uint64) bool {
	type answer struct {
		from *wire.Server
		*wire.BlockStatusReply
	}
	layout := c.Layout()
	answers := make(chan answer, len(layout.Servers))
	for _, server := range layout.Servers {
		go func() {
			reply, _ := c.Status(ctx, server, &wire.BlockStatusRequest{})
			answers <- answer{server, reply}
		}()
	}
	var takers []*wire.Server
	refused := false
	for range layout.Servers {
		if a := <-answers; slices.Contains(a.GetStoppedFolders(), folder) {
			refused = true
		} else if a.BlockStatusReply != nil && !a.Full {
			if takers = append(takers, a.from); layout.Safe(takers) {
				return false
			}
		}
	}
	return refused
}
