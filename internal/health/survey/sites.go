package survey

import (
	"context"
	"slices"
	"sync"

	"vouch/internal/health"
	"vouch/internal/wire"
)

// Sites lists the sites, with the traffic of each as the gateways that answer have counted it.
func (s *Surveyor) Sites(ctx context.Context) (sites []health.Site, _ error) {
	m, err := s.meta.FetchMap(ctx)
	if err != nil {
		return nil, err
	}
	list, err := s.meta.Sites(ctx)
	if err != nil {
		return nil, err
	}
	gateways := s.reader().gateways
	replies := make([]*wire.SitesTraffic, len(gateways))
	var asking sync.WaitGroup
	for i, gateway := range gateways {
		asking.Go(func() { replies[i], _ = ask(ctx, s, gateway, wire.GatewaySitesTraffic, &wire.Empty{}) })
	}
	asking.Wait()
	for _, listed := range list.Sites {
		traffic := &wire.SiteTraffic{}
		for _, reply := range replies {
			traffic.Add(reply.GetSites()[listed.Site.Name])
		}
		site := health.JudgeSite(listed, m.Servers, traffic)
		site.Unsure = slices.Contains(replies, nil)
		sites = append(sites, site)
	}
	return sites, nil
}
