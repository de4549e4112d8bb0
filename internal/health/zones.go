package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"vouch/internal/blocks/placement"
	"vouch/internal/wire"
)

// The kinds of problem with zones. Only a cluster of three or more has them.
const (
	OneZoneGroups Kind = "one_zone_groups" // With a majority in one zone.
	OneZoneBlocks Kind = "one_zone_blocks"
)

// ZoneWarnings says why a cluster would not outlast the loss of one of the zones that it names.
func ZoneWarnings(m *wire.ClusterMap) []string {
	_, warnings := huddledGroups(m)
	layout := placement.New(m)
	if zones := layout.Zones(); !layout.Zoned() && placement.CountZones(layout.Servers) < len(layout.Servers) {
		warnings = append(warnings, fmt.Sprintf("zones that have block servers: %d. With fewer than %d, every copy of a save can be in one", zones, placement.ZonesToOutlast))
	}
	return slices.Concat(warnings, narrowRoles(m), sharedHosts(m))
}

// sharedHosts describes the servers that count as apart only because an earlier release gave them no zone.
func sharedHosts(m *wire.ClusterMap) (warnings []string) {
	type home struct{ role, host string }
	names, isZoneless := map[home][]string{}, map[home]bool{}
	for _, server := range m.GetServers() {
		if h := (home{server.Role, server.Host()}); h.host != "" && (h.role == "block" || h.role == "meta") {
			names[h], isZoneless[h] = append(names[h], server.Name), isZoneless[h] || server.ZoneKey() == ""
		}
	}
	for h, sharers := range names {
		if len(sharers) > 1 && isZoneless[h] && !wire.IsTrial(m.Servers) {
			warnings = append(warnings, fmt.Sprintf("%s servers %s share the host %s but no zone, so it may have every copy of a save: add others there, and drain those that have no zone",
				h.role, strings.Join(sharers, ", "), h.host))
		}
	}
	slices.Sort(warnings)
	return warnings
}

// sharedMachines describes the servers that count as apart only because their machine has several names. A zone that a person has named is believed.
func sharedMachines(answers []Answer) (warnings []string) {
	type home struct {
		role    string
		machine uint64
	}
	sharers := map[home][]*wire.Server{}
	for _, a := range answers {
		h := home{a.Server.Role, cmp.Or(a.Block.GetMachine(), a.Meta.GetMachine())}
		if zone := a.Server.ZoneKey(); h.machine != 0 && (zone == "" || zone == a.Server.Host()) {
			sharers[h] = append(sharers[h], a.Server)
		}
	}
	for h, servers := range sharers {
		var names []string
		for _, server := range servers {
			names = append(names, server.Name)
		}
		if slices.ContainsFunc(servers, func(s *wire.Server) bool { return s.Host() != servers[0].Host() }) {
			warnings = append(warnings, fmt.Sprintf("%s servers %s run on one machine under different names, so it may have every copy of a save: add others there with one --zone, and drain these",
				h.role, strings.Join(names, ", ")))
		}
	}
	slices.Sort(warnings)
	return warnings
}

// narrowRoles describes the roles that the loss of one named zone would stop, though no group has two servers there.
func narrowRoles(m *wire.ClusterMap) (warnings []string) {
	roles := map[string][]*wire.Server{}
	for _, server := range m.GetServers() {
		roles[server.Role] = append(roles[server.Role], server)
	}
	if metas := roles["meta"]; len(metas) < placement.ZonesToOutlast && slices.ContainsFunc(metas, func(s *wire.Server) bool { return s.ZoneKey() != "" }) {
		warnings = append(warnings, fmt.Sprintf("zones that have metadata servers: %d. With fewer than %d, the loss of one stops the cluster", placement.CountZones(metas), placement.ZonesToOutlast))
	}
	if gateways := roles["gateway"]; placement.CountZones(gateways) == 1 && gateways[0].ZoneKey() != "" {
		warnings = append(warnings, fmt.Sprintf("every gateway is in zone %q, so its loss would cut off all devices", gateways[0].Zone))
	}
	return warnings
}

// huddledGroups counts the groups that have two of their servers in one zone, and describes each such zone.
func huddledGroups(m *wire.ClusterMap) (count uint64, messages []string) {
	groups, servers := map[string][]uint32{}, map[string][]string{}
	for _, group := range m.GetGroups() {
		members := map[string][]string{}
		for _, name := range group.Servers {
			zone := m.Server(name).ZoneKey()
			members[zone] = append(members[zone], name)
		}
		for zone, names := range members {
			if zone != "" && len(names) > 1 {
				count++
				groups[zone], servers[zone] = append(groups[zone], group.Id), append(servers[zone], names...)
			}
		}
	}
	for _, zone := range slices.Sorted(maps.Keys(groups)) {
		slices.Sort(servers[zone])
		messages = append(messages, fmt.Sprintf("metadata servers %s share zone %q, so its loss would stop groups %s and could lose their saves: put metadata servers in %d zones",
			strings.Join(slices.Compact(servers[zone]), ", "), zone, ranges(groups[zone]), placement.ZonesToOutlast))
	}
	return count, messages
}

func (r *Report) judgeZones(f Facts) {
	layout := placement.New(f.Map)
	r.Warnings = append(r.Warnings, sharedMachines(f.Answers)...)
	if !layout.Zoned() {
		r.Counts[OneZoneGroups], r.Counts[OneZoneBlocks] = Figure{Exact: f.Map != nil}, Figure{Exact: f.Map != nil}
		r.Warnings = append(r.Warnings, ZoneWarnings(f.Map)...)
		return
	}
	r.Warnings = append(r.Warnings, narrowRoles(f.Map)...)
	r.Warnings = append(r.Warnings, sharedHosts(f.Map)...)
	r.Warnings = append(r.Warnings, shortOfGateways(f.Answers)...)
	groups, messages := huddledGroups(f.Map)
	r.Counts[OneZoneGroups] = Exactly(groups)
	for _, message := range messages {
		r.add(OneZoneGroups, "", "%s", message)
	}
	blocks := sum(f, "block", func(a Answer) Figure { return Figure{a.Block.GetOneZoneBlocks(), a.Block.GetKnowsZones()} })
	if r.Counts[OneZoneBlocks] = blocks; blocks.N > 0 {
		r.add(OneZoneBlocks, "", "blocks whose copies all share one zone, until a server in another can take them: about %d", blocks.N)
	}
	if writable := takers(f.Answers, func(status *wire.BlockStatusReply) bool { return status.Problem == "" }); layout.Huddled(writable) && r.Counts[FailingServers].N > 0 {
		r.add(FailingServers, "", "only zone %q has block servers that take new content, and a save needs two zones", writable[0].Zone)
	}
}
