package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"vouch/internal/wire"
)

// Site is how one office stands. Its counts run from each gateway's start.
type Site struct {
	Name        string   `json:"name"`
	Subnets     []string `json:"subnets"`
	Devices     []string `json:"devices"` // Those assigned to it, or the first of them.
	MoreDevices bool     `json:"more_devices"`
	Neighbours  bool     `json:"neighbours"`
	Port        uint32   `json:"port"`
	Caches      []string `json:"caches"`
	Connected   uint32   `json:"connected"`
	Unsure      bool     `json:"unsure,omitempty"` // Some gateway did not answer, so the counts may be short.
	Received    struct {
		Servers uint64 `json:"servers"`
		Site    uint64 `json:"site"`
	} `json:"received"`
	Faults []SourceFaults `json:"faults"` // Worst first.
}

// SourceFaults is what devices have said of one source.
type SourceFaults struct {
	Source      string `json:"source"`
	Wrong       uint64 `json:"wrong"`
	Slow        uint64 `json:"slow"`
	Unreachable uint64 `json:"unreachable"`
}

// JudgeSite puts together what the control group and the gateways say of a site.
func JudgeSite(listed *wire.ListedSite, servers []*wire.Server, traffic *wire.SiteTraffic) Site {
	s := Site{
		Name: listed.Site.Name, Subnets: append([]string{}, listed.Site.Subnets...), Devices: append([]string{}, listed.Assigned...), MoreDevices: listed.More,
		Neighbours: !listed.Site.NoNeighbours, Port: listed.Site.Port, Caches: []string{}, Connected: traffic.Devices, Faults: []SourceFaults{},
	}
	s.Received.Servers, s.Received.Site = traffic.FromServers, traffic.FromSite
	for _, server := range servers {
		if server.Site == s.Name {
			s.Caches = append(s.Caches, server.Name)
		}
	}
	for source, f := range traffic.Faults {
		s.Faults = append(s.Faults, SourceFaults{source, f.Wrong, f.Slow, f.Unreachable})
	}
	slices.SortFunc(s.Faults, func(a, b SourceFaults) int {
		return cmp.Or(cmp.Compare(b.Wrong, a.Wrong), cmp.Compare(b.Slow+b.Unreachable, a.Slow+a.Unreachable), cmp.Compare(a.Source, b.Source))
	})
	return s
}

// Assigned counts the devices that are.
func (s Site) Assigned() string {
	if s.MoreDevices {
		return fmt.Sprint("over ", len(s.Devices))
	}
	return fmt.Sprint(len(s.Devices))
}

// Bytes words one of its counts, which may be short.
func (s Site) Bytes(count uint64) string {
	if s.Unsure {
		return "unknown"
	}
	return humanize.IBytes(count)
}

// Sources says where its devices look before the servers.
func (s Site) Sources() string {
	sources := s.Caches
	if s.Neighbours {
		sources = append([]string{"neighbours"}, sources...)
	}
	return cmp.Or(strings.Join(sources, ", "), "none")
}

// Summary names the sources that are said to have sent wrong bytes. Any laptop is sometimes slow or gone.
func (s Site) Summary() string {
	var names []string
	for _, f := range filter(s.Faults, func(f SourceFaults) bool { return f.Wrong > 0 }) {
		names = append(names, f.Source)
	}
	if names == nil {
		return ""
	}
	return "wrong bytes from " + strings.Join(names, ", ")
}
