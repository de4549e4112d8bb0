package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheCourseOfARunGoesOnThroughItsDrain(t *testing.T) {
	const moves = `vouch_gateway_moves_total{reason="sent_away"}`
	r := &Report{Rises: Rises{}, Pulses: []Pulse{{Second: 15, Connects: 60_000}, {Second: 15, Connects: 40_000}}}
	for range 2 {
		var server Record
		server.Count(5*time.Second, true, map[string]float64{"vouch_gateway_ops_total": 100, "vouch_blocks_read_bytes_total": 1})
		server.Count(7*time.Second, true, map[string]float64{"vouch_gateway_ops_total": 20})
		server.Count(10*time.Second, false, map[string]float64{"vouch_gateway_ops_total": 5, moves: 3})
		require.InDelta(t, 120, server.Counters["vouch_gateway_ops_total"], 0)
		r.Rises.merge(server.Rises)
	}
	require.Equal(t, [][]string{
		{"A second, from second", "0", "5", "10", "in all"},
		{"dials by devices", "0", "0", "20k", "100k"},
		{"moves sent away", "0", "1.2", "0", "6"},
		{"ops", "40", "10", "0", "250"},
	}, r.course())
}
