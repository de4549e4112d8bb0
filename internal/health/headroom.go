package health

import (
	"fmt"
	"maps"
	"slices"
)

// usableCores is the part of a machine that a gateway can use before its saves queue: see journal/failover.md.
const usableCores = 0.75

// gatewayRoom is what some gateways needed at their peaks, and what they have.
type gatewayRoom struct{ busyCores, cores, connections, mostConnections float64 }

func (a gatewayRoom) plus(b gatewayRoom) gatewayRoom {
	return gatewayRoom{a.busyCores + b.busyCores, a.cores + b.cores, a.connections + b.connections, a.mostConnections + b.mostConnections}
}

// shortOfGateways names the zones without which the others could not carry the last peak. It needs every gateway's answer.
func shortOfGateways(answers []Answer) (warnings []string) {
	var all gatewayRoom
	zones := map[string]gatewayRoom{}
	for _, a := range answers {
		if peak := a.Gateway.GetPeak(); peak != nil {
			own := gatewayRoom{peak.BusyCores, float64(peak.Cores), float64(peak.Connections), float64(peak.MostConnections)}
			all, zones[a.Server.ZoneKey()] = all.plus(own), zones[a.Server.ZoneKey()].plus(own)
		} else if a.Server.Role == "gateway" {
			return nil
		}
	}
	if delete(zones, ""); len(zones) < 2 {
		return nil
	}
	for _, zone := range slices.Sorted(maps.Keys(zones)) {
		lead := fmt.Sprintf("without zone %q the gateways could not carry their last peak", zone)
		if left := all.cores - zones[zone].cores; all.busyCores > usableCores*left {
			warnings = append(warnings, fmt.Sprintf("%s: it kept %.0f cores busy, and the others have %.0f, of which a quarter should stay free. Add gateways", lead, all.busyCores, left))
		}
		if left := all.mostConnections - zones[zone].mostConnections; all.connections > left {
			warnings = append(warnings, fmt.Sprintf("%s: it took %.0f connections, and the others allow %.0f. Raise their limit of open files, or add gateways", lead, all.connections, left))
		}
	}
	return warnings
}
