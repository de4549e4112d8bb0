package report

import (
	"slices"

	"vouch/internal/identity"
	"vouch/internal/sim/check"
	"vouch/internal/sim/workload"
)

const (
	blockBytesRead   = "vouch_blocks_read_bytes_total"
	repeatedRequests = "vouch_blockclient_hedges_total"
	connections      = "vouch_gateway_greetings_total"
)

// CostCounters names the servers' counters that Cost rests on. One that was renamed would read as zero.
var CostCounters = []string{blockBytesRead, repeatedRequests, connections}

// Cost is what the servers spent.
type Cost struct {
	// ServerCores is over the length of the run.
	ServerCores           float64 `json:"server_cores"`
	GatewayCPUPerDelivery float64 `json:"gateway_cpu_us_per_delivery"`
	Traffic
	// SentOverReceived is GatewaysSent over DevicesReceived.
	SentOverReceived float64 `json:"gateways_sent_over_devices_received"`
	// These come from the servers' own counters, over the length of the run.
	BlockBytesRead   int64 `json:"block_bytes_read"`
	RepeatedRequests int64 `json:"repeated_block_requests"`
	Connections      int64 `json:"device_connections"`
}

// Traffic is what went through sockets, and what that took of gateways' processors, from the start of the
// run until the last save was delivered. So work that an overload puts off is still counted.
type Traffic struct {
	GatewaySeconds   float64 `json:"gateways_cpu_s"`
	GatewaysSent     int64   `json:"gateways_sent_bytes"`
	GatewaysReceived int64   `json:"gateways_received_bytes"`
	DevicesReceived  int64   `json:"devices_received_bytes"`
}

// Host is what one machine of a bed did, from the start of the run until the last save was delivered.
type Host struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	In      Link   `json:"in"`
	Out     Link   `json:"out"`
	// Periods are the scheduler's, for a host whose processor is limited. In a Throttled one it used its whole share.
	Periods   int `json:"periods,omitzero"`
	Throttled int `json:"throttled_periods,omitzero"`
}

// Link counts the IP packets of one direction of a host's card.
type Link struct {
	Packets       int64 `json:"packets"`
	Bytes         int64 `json:"bytes"`
	LargestPacket int   `json:"largest_packet"`
	// Dropped packets met a full link, and are not among the others.
	Dropped int64 `json:"dropped"`
	// Overdue packets were delayed more than they should have been, because the bed itself was short of processor time.
	Overdue int64 `json:"overdue,omitzero"`
}

// Add counts another link's packets too.
func (l *Link) Add(other Link) {
	*l = Link{l.Packets + other.Packets, l.Bytes + other.Bytes, max(l.LargestPacket, other.LargestPacket), l.Dropped + other.Dropped, l.Overdue + other.Overdue}
}

// addCost needs the roles and the counters.
func (r *Report) addCost(records []*Record, timings []check.Timing) {
	c, deliveries := &r.Cost, 0.0
	for i := range timings {
		deliveries += float64(timings[i].Deliveries)
	}
	for _, record := range records {
		c.GatewaySeconds += record.Traffic.GatewaySeconds
		c.GatewaysSent += record.Traffic.GatewaysSent
		c.GatewaysReceived += record.Traffic.GatewaysReceived
		c.DevicesReceived += record.Traffic.DevicesReceived
	}
	c.GatewayCPUPerDelivery = ratio(c.GatewaySeconds*1e6, deliveries)
	c.SentOverReceived = ratio(float64(c.GatewaysSent), float64(c.DevicesReceived))
	for _, role := range r.Roles {
		if slices.Contains(workload.Roles, identity.Role(role.Name)) {
			c.ServerCores += role.Cores
		}
	}
	c.BlockBytesRead, c.RepeatedRequests, c.Connections = int64(r.Counters[blockBytesRead]), int64(r.Counters[repeatedRequests]), int64(r.Counters[connections])
}

// ratio is zero for a divisor of zero, since JSON has no infinity.
func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return a / b
}
