package report

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"vouch/internal/cli/cliutil"
)

// mostOverdue is the share of packets that a bed may pass on late before the report says so.
const mostOverdue = 0.1

const mostWarnings = 20

func overdueShare(hosts []Host) float64 {
	var overdue, all int64
	for _, h := range hosts {
		overdue, all = overdue+h.In.Overdue, all+h.In.Packets
	}
	return ratio(float64(overdue), float64(all))
}

// WriteText writes the report for people.
func (r *Report) WriteText(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	line := func(format string, args ...any) { fmt.Fprintf(w, format+"\n", args...) }
	row := func(name string, l Latency) { line("%s\t%d\t%s\t%s\t%s", name, l.Count, l.P50, l.P99, l.Max) }
	line("%d full and %d light devices in %d folders, for %g s", r.Devices.Full, r.Devices.Light, r.Folders, r.Seconds)
	line("%d saves of %s on average: %.0f commits/s, %.0f deliveries/s", r.Saves, humanize.Bytes(uint64(r.MeanFileBytes)), r.CommitsPerS, r.DeliveriesPerS)

	line("\nSave to last, ms (clock error %.2f)\tsaves\tp50\tp99\tmax", float64(r.ClockError))
	row("all", r.SaveToLast)
	for _, group := range slices.Concat(r.ByFolderSize, r.ByFileSize, r.ByKind, r.ByAuthor) {
		row("  "+group.Name, group.Latency)
	}
	if len(r.Events) > 0 {
		row("all outside events", r.Calm)
	}
	row("up to 1 MiB", r.SmallToLast)
	row("  of which, after the acknowledgment", r.Acknowledged)
	if s := r.Starvation; s.Devices > 0 {
		row(fmt.Sprintf("  those that touch none of the %d starved devices", s.Devices), s.Untouched)
		row("  from and to the other devices", s.AmongOthers)
	}
	for _, group := range slices.Concat(r.SmallFiles, r.ByFolderRate, r.ByDistance) {
		row("up to 1 MiB, "+group.Name, group.Latency)
	}
	for _, event := range r.Events {
		row(fmt.Sprintf("up to 1 MiB, around %s at %g s", event.Name, event.From), event.SmallSaves)
		if event.During.Count > 0 {
			row(fmt.Sprintf("  while it lasted, at %.0f commits/s", event.CommitsPerS), event.During)
		}
		if event.Quiet.Count > 0 {
			row("  of which, in quiet folders", event.Quiet)
		}
		if event.Recovery.Count > 0 {
			row("  its devices back in sync", event.Recovery)
		}
	}
	if r.Races.Rounds > 0 {
		row(fmt.Sprintf("racers (%d of %d rounds had one winner)", r.Races.Clean, r.Races.Rounds), r.Races.ToLast)
	}
	if r.Queued.Count > 0 {
		row("made while away, from the return", r.Queued)
	}
	row("of which, starting late", r.Lag)

	if len(r.LargeFiles) > 0 {
		line("\nLarge file, ms from its first byte\tlast member\tlast with a sound link")
	}
	for _, file := range r.LargeFiles {
		line("%s\t%s\t%s", humanize.IBytes(uint64(file.Bytes)), file.Last, file.LastSound)
	}

	line("\nWhere small saves' time goes, ms\thalf\t90%%\t99%%\tlast")
	for _, p := range r.Phases {
		line("%s\t%s\t%s\t%s\t%s", p.Name, p.P50, p.P90, p.P99, p.Max)
	}
	line("\nMedian machine, %% of its time\tcomputing\tin the kernel\tstolen (most)\twaiting for a disk\tidle")
	for _, m := range r.Machines {
		t := m.Median
		line("%s\t%.0f\t%.0f\t%.0f (%.0f)\t%.0f\t%.0f", m.Roles, 100*t.Computing, 100*t.Kernel, 100*t.Stolen, 100*m.MostStolen, 100*t.Disk, 100*t.Idle)
	}
	line("\nSmall saves, mean ms\tsaves\tstarting\twriting\tcommitting\tpushing\tfetching")
	for _, s := range r.Stages {
		line("%s\t%d\t%s\t%s\t%s\t%s\t%s", s.Name, s.Count, s.Starting, s.Writing, s.Committing, s.Pushing, s.Fetching)
	}

	line("")
	for _, row := range r.course() {
		line("%s", strings.Join(row, "\t"))
	}

	line("\nRole\tprocesses\tcores\tbusiest\tµs/commit\tmemory at the end\tpeak memory")
	for _, role := range r.Roles {
		line("%s\t%d\t%.2f\t%.2f\t%.0f\t%s\t%s", role.Name, role.Processes, role.Cores, role.BusiestCores, role.CPUPerCommit,
			humanize.IBytes(uint64(role.LastBytes)), humanize.IBytes(uint64(role.PeakBytes)))
	}
	c, size := r.Cost, func(bytes int64) string { return humanize.Bytes(uint64(bytes)) }
	line("\nServers used %.2f cores, and gateways %.0f µs for each delivery", c.ServerCores, c.GatewayCPUPerDelivery)
	line("Gateways received %s and sent %s, which is %.2f times the %s that devices received", size(c.GatewaysReceived), size(c.GatewaysSent), c.SentOverReceived, size(c.DevicesReceived))
	line("%s read from block servers, %d requests to them repeated, %d connections by devices", size(c.BlockBytesRead), c.RepeatedRequests, c.Connections)
	if len(r.Hosts) > 0 {
		line("\nHost\tin\tout\tpackets\tlargest\tdropped\toverdue\tperiods throttled")
	}
	for _, h := range r.Hosts {
		line("%s\t%s\t%s\t%d\t%d\t%d\t%d\t%d of %d", h.Name, size(h.In.Bytes), size(h.Out.Bytes), h.In.Packets+h.Out.Packets,
			max(h.In.LargestPacket, h.Out.LargestPacket), h.In.Dropped+h.Out.Dropped, h.In.Overdue, h.Throttled, h.Periods)
	}
	if len(r.Sites) > 0 {
		line("\nSite\tin\tout\tpackets dropped")
	}
	for _, s := range r.Sites {
		line("%s\t%s\t%s\t%d", s.Name, size(s.BytesIn), size(s.BytesOut), s.Dropped)
	}
	if share := overdueShare(r.Hosts); share > mostOverdue {
		line("The bed passed %.0f%% of packets on late. It was short of processor time, so these figures are partly its own.", 100*share)
	}
	line("\nMachines\tcount\tcores\tbusy\tbusiest\tMB/s each\tpackets/s each")
	for _, m := range r.Machines {
		count := float64(m.Count)
		line("%s\t%d\t%d\t%.0f%%\t%.0f%%\t%.0f\t%.0f", m.Roles, m.Count, m.Cores, 100*m.Busy, 100*m.Busiest, m.BytesPerS/1e6/count, m.PacketsPerS/count)
	}
	if len(r.Strains) > 1 {
		const mostShown = 8
		line("\nBusiest machines\troles\tbusy\tstolen\tat worst\tleast free memory\tdisk")
		for _, s := range r.Strains[:min(len(r.Strains), mostShown)] {
			line("%s\t%s\t%.0f%%\t%.0f%%\t%.0f%%\t%s\t%s", s.Host, s.Roles, 100*s.Busy, 100*s.Time.Stolen, 100*s.MostBusy, humanize.IBytes(s.LeastMemory), humanize.IBytes(s.LeastDisk))
		}
	}

	line("\nThe brake counted every commit. Its threshold was raised in the busiest %d of %d folders", r.RaisedThresholds, r.Folders)
	line("\n%d faults (%d of devices), %d collections: %d poisoned, %d lost, %d undelivered, %d over 10 s", r.FaultsInjected, r.DeviceFaults, r.Collections, r.Poisoned, r.Lost, r.Undelivered, r.Over10s)
	if d := r.Damage; d.Flipped > 0 {
		line("%d bits flipped, and %d found. Until repaired, ms: p50 %s, p99 %s, max %s", d.Flipped, d.Repaired.Count, d.Repaired.P50, d.Repaired.P99, d.Repaired.Max)
	}
	if len(r.Sites) > 0 && r.Devices.Full > 0 {
		line("Full devices took %s from neighbours, and gave them %d wrong pieces", size(r.Neighbours.Bytes), r.Neighbours.WrongPieces)
	}
	line("Small saves: %d over 250 ms, %d over 1 s, %d over 10 s", r.SmallOver.QuarterSecond, r.SmallOver.Second, r.SmallOver.TenSeconds)
	middle, end := r.Timeline[(len(r.Timeline)-1)/2], r.Timeline[len(r.Timeline)-1]
	line("Saves on their way: %d uncommitted and %d unread halfway, %d and %d at the end", middle.Uncommitted, middle.Unread, end.Uncommitted, end.Unread)
	line("Deliveries over 10 s after acknowledgment: %d unheard of, %d small and %d large unreadable, %d excused, %d on starved devices that said so",
		r.Late.News, r.Late.Small, r.Late.Large, r.Late.Excused, r.Late.Confessed)
	if l := r.Late; l.News+l.Small+l.Large > 0 {
		line("Of those that broke the promise, %d were on devices catching up after their own outage, %d on starved ones, and %d on others",
			l.Returning, l.Starved, l.News+l.Small+l.Large-l.Returning-l.Starved)
	}
	line("%d conflict copies, %d saves dropped, %d failed, %d set aside", r.ConflictCopies, r.Dropped, r.Failed, r.SetAside)
	if b := r.Blocks; b != nil {
		line("%d blocks, %d missing (%s)", b.Blocks, b.Missing, map[bool]string{true: "every copy was read", false: "looked up on two servers each"}[b.Read])
	}
	if r.LateAllowed {
		line("The run did not start its servers, so promise 4's 10 s were counted only from its end.")
	}
	for _, warning := range r.Warnings[:min(len(r.Warnings), mostWarnings)] {
		line("WARNING: %s", cliutil.Text(warning))
	}
	if len(r.Violations) == 0 {
		line("Every promise was kept.")
	}
	for _, violation := range r.Violations {
		line("BROKEN: %s", cliutil.Text(violation))
	}
	return w.Flush()
}
