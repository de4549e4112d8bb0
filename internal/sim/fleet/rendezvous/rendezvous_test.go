package rendezvous

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestNoPhaseWaitsForAPartyThatHasHandedIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &Host{parties: []string{"server", "devices"}, dir: t.TempDir(), failed: t.Context(), phases: map[string]*phase{}, handedIn: map[string]bool{}}
		request := func() *http.Request { return httptest.NewRequest(http.MethodPost, "/?last", nil) }
		passed := make(chan error, 1)
		go func() { passed <- h.arrive("server", httptest.NewRecorder(), request()) }()
		synctest.Wait()
		require.Empty(t, passed)
		require.NoError(t, h.record("devices", nil, request()))
		require.NoError(t, <-passed)
	})
}
