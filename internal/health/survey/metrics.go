package survey

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"vouch/internal/clock"
	"vouch/internal/health"
	"vouch/internal/meta/metaclient"
	"vouch/internal/rpc"
)

const exportEvery = 5 * time.Second

var problems = prometheus.NewDesc("vouch_problems", "What is wrong in the whole cluster, as `cluster status` counts it. Absent while unknown.", []string{"kind"}, nil)

var (
	vaultLag   = prometheus.NewDesc("vouch_vault_lag_seconds", "How long the vault has lacked the oldest block that it lacks. Absent with no vault.", nil, nil)
	vaultBytes = prometheus.NewDesc("vouch_vault_bytes", "The size of its objects.", nil, nil)
)

// Only the report's folders get a series, so the labels are bounded.
var (
	allStored    = prometheus.NewDesc("vouch_stored_bytes", "The distinct blocks of all folders and their history, once each. Absent while unknown.", nil, nil)
	folderStored = prometheus.NewDesc("vouch_folder_stored_bytes", "The same for the ten largest folders, and ten near their quotas.", []string{"folder"}, nil)
	folderQuota  = prometheus.NewDesc("vouch_folder_quota_bytes", "The quotas of those folders.", []string{"folder"}, nil)
)

// Export keeps the report in a metadata server's metrics until ctx ends. Only the control
// group's servers survey, so the work grows no faster than the cluster. The public metrics number the folders instead of naming them.
func Export(ctx context.Context, meta *metaclient.Client, dialer rpc.Dialer, private, public prometheus.Registerer) {
	s, latest := New(meta, dialer), new(atomic.Pointer[health.Report])
	defer s.Close()
	private.MustRegister(&exporter{latest, true})
	public.MustRegister(&exporter{latest, false})
	for clock.Sleep(ctx, exportEvery) {
		var report *health.Report
		if groups := meta.Map().GetGroups(); len(groups) == 0 || slices.Contains(groups[0].Servers, dialer.Credentials.Peer().Name) {
			report = new(health.Judge(s.Facts(ctx, 0)))
		} else {
			_, _ = briefly(ctx, meta.FetchMap) // The next round tries again.
		}
		latest.Store(report)
	}
}

type exporter struct {
	latest *atomic.Pointer[health.Report]
	names  bool
}

func (e *exporter) Describe(to chan<- *prometheus.Desc) {
	for _, desc := range []*prometheus.Desc{problems, vaultLag, vaultBytes, allStored, folderStored, folderQuota} {
		to <- desc
	}
}

func (e *exporter) Collect(to chan<- prometheus.Metric) {
	report := e.latest.Load()
	if report == nil {
		return
	}
	if report.StoredBytes.Exact {
		to <- prometheus.MustNewConstMetric(allStored, prometheus.GaugeValue, float64(report.StoredBytes.N))
	}
	if v := report.Vault; v != nil {
		to <- prometheus.MustNewConstMetric(vaultLag, prometheus.GaugeValue, v.LagS)
		to <- prometheus.MustNewConstMetric(vaultBytes, prometheus.GaugeValue, float64(v.Bytes))
	}
	taken := map[string]bool{} // A deleted folder may share its name, and two equal labels would fail the whole page.
	for i, folder := range report.Folders {
		label := fmt.Sprint("#", i+1)
		if e.names && taken[folder.Name] {
			label = folder.Name + "/" + label
		} else if e.names {
			label, taken[folder.Name] = folder.Name, true
		}
		to <- prometheus.MustNewConstMetric(folderStored, prometheus.GaugeValue, float64(folder.StoredBytes), label)
		if folder.QuotaBytes != 0 {
			to <- prometheus.MustNewConstMetric(folderQuota, prometheus.GaugeValue, float64(folder.QuotaBytes), label)
		}
	}
	for kind, count := range report.Counts {
		if count.Known() {
			to <- prometheus.MustNewConstMetric(problems, prometheus.GaugeValue, float64(count.N), string(kind))
		}
	}
}
