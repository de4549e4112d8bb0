package node

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListenersUsePlainTCP(t *testing.T) { require.False(t, new(net.ListenConfig).MultipathTCP()) }
