package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestAZoneThatCannotBeSparedIsNamed(t *testing.T) {
	var answers []Answer
	for _, zone := range []string{"a", "a", "b", "c"} {
		peak := &wire.Peak{BusyCores: 1.5, Cores: 4, Connections: 100, MostConnections: 200}
		answers = append(answers, Answer{Server: &wire.Server{Role: "gateway", Zone: zone}, Gateway: &wire.GatewayStats{Peak: peak}})
	}
	require.Empty(t, shortOfGateways(answers))
	answers[3].Gateway.Peak.BusyCores, answers[3].Gateway.Peak.Connections = 2.5, 101
	require.Equal(t, []string{
		`without zone "a" the gateways could not carry their last peak: it kept 7 cores busy, and the others have 8, of which a quarter should stay free. Add gateways`,
		`without zone "a" the gateways could not carry their last peak: it took 401 connections, and the others allow 400. Raise their limit of open files, or add gateways`,
	}, shortOfGateways(answers))
	answers[2].Gateway = nil
	require.Empty(t, shortOfGateways(answers), "what a silent one has is unknown")
}
