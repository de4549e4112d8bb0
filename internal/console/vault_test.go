package console

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/health"
	"vouch/internal/wire"
)

func TestTheOverviewShowsTheVaultsLag(t *testing.T) {
	latest, page := &sample{At: time.Now()}, httptest.NewRecorder()
	latest.Facts = health.Facts{Vault: []*wire.VaultPage{{State: &wire.VaultState{Vault: []byte{1}}, OldestNs: 1e9, NowNs: 401e9}}}
	render(page, http.StatusOK, "live", summarize(latest, time.Now()))
	require.Contains(t, page.Body.String(), `<b class="bad">400</b> seconds of the vault&#39;s lag`)
	require.Contains(t, page.Body.String(), "the vault is 6m40s behind")
}
