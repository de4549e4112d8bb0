package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLessBeginsAtOnceWhileWorkIsLate(t *testing.T) {
	now, limit := time.Unix(1e9, 0), Deliveries()
	limit.Finish(now, 3*limit.Floor)
	require.Equal(t, 4*limit.Floor, limit.AtOnce(now))
	limit.Steer(now, 10*limit.Floor, time.Second)
	require.Equal(t, limit.Floor, limit.AtOnce(now))
}
