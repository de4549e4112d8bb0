package survey

import (
	"context"
	"sync"

	"vouch/internal/health"
	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

func (s *Surveyor) vault(ctx context.Context) (shards []*wire.VaultPage, unknown bool) {
	shards, err := briefly(ctx, s.meta.VaultStates)
	return shards, err != nil && rpc.CodeOf(err) != rpc.Invalid // A server that lacks the call has none.
}

// BlockServers is the part of Facts that they give.
func (s *Surveyor) BlockServers(ctx context.Context) []health.Answer {
	servers := s.meta.Map().GetServers()
	answers := make([]health.Answer, len(servers))
	var asking sync.WaitGroup
	for i, server := range servers {
		if answers[i].Server = server; server.Role == string(identity.Block) {
			asking.Go(func() { answers[i] = s.answer(ctx, server, nil, 0) })
		}
	}
	asking.Wait()
	return answers
}
