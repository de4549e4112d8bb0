package neighbours

import (
	"context"
	"slices"
	"time"

	"vouch/internal/wire"
)

// A folder's sources are asked for again once they are listTime old, and not used at twice that. Having none is doubted sooner.
const listTime, emptyListTime = 2 * time.Second, 250 * time.Millisecond

// sourceList is whom a gateway last named for a folder.
type sourceList struct {
	*wire.Sources
	asked    time.Time
	renewing chan struct{} // Closed at the answer. Nil unless a question is out.
}

// sources returns whom to ask for a folder's blocks.
func (m *Member) sources(ctx context.Context, folder uint64) *wire.Sources {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.lists[folder] == nil {
		m.lists[folder] = &sourceList{}
	}
	list, fresh := m.lists[folder], listTime
	if len(list.GetAll()) == 0 {
		fresh = emptyListTime
	}
	age := time.Since(list.asked)
	if age > fresh && list.renewing == nil {
		list.renewing = make(chan struct{})
		go m.renew(m.life, folder, list) //nolint:contextcheck // Others wait for it too.
	}
	if answered := list.renewing; age > 2*fresh {
		m.mu.Unlock()
		select {
		case <-answered:
		case <-ctx.Done():
		}
		m.mu.Lock()
	}
	return list.Sources
}

func (m *Member) renew(ctx context.Context, folder uint64, list *sourceList) {
	ctx, cancel := context.WithTimeout(ctx, gatewayTime)
	defer cancel()
	sources, _ := m.cfg.Gateway.Sources(ctx, &wire.SourcesRequest{Folder: folder}) // Without any, the servers are tried.
	m.mu.Lock()
	defer m.mu.Unlock()
	close(list.renewing)
	*list = sourceList{Sources: sources, asked: time.Now()}
}

// usable leaves out the neighbours of a device that may not reach them, or cannot. It needs mu.
func (m *Member) usable(sources []*wire.Source) []*wire.Source {
	apart := m.place.noNeighbours || m.failures.isolated()
	return slices.DeleteFunc(slices.Clone(sources), func(s *wire.Source) bool { return apart && !s.Cache })
}
