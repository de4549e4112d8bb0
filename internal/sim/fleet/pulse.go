package fleet

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"vouch/internal/cli/cliutil"
	"vouch/internal/sim/report"
)

// beat records a pulse for each interval until ctx ends, and tells the leading machine.
// take returns what happened since it was last called.
func (p *part) beat(ctx context.Context, host string, take func() report.Pulse) {
	p.sleepUntil(ctx, 0)
	take()
	for at, whole := report.PulseInterval, true; whole; at += report.PulseInterval {
		whole = p.sleepUntil(ctx, at)
		pulse := take()
		pulse.Host, pulse.Second = host, int(at/time.Second)
		p.note(func(r *report.Record) { r.Pulses = append(r.Pulses, pulse) })
		if whole {
			p.tell(news{Pulse: pulse})
		}
	}
}

// news is a pulse or a warning, on its way to the leading machine.
type news struct {
	Pulse   report.Pulse
	Warning string
}

func (p *part) tell(n news) {
	text, _ := json.Marshal(n) // It has only plain fields.
	go p.party.Tell(context.Background(), text)
}

// warn tells of something that may spoil the run, at once and in the report.
func (p *part) warn(warning string) {
	p.note(func(r *report.Record) { r.Warnings = append(r.Warnings, warning) })
	p.tell(news{Warning: warning})
}

// bulletin prints a line for each interval, soon after the first pulse of it is in.
type bulletin struct {
	out    io.Writer
	mu     sync.Mutex
	pulses map[int][]report.Pulse
}

func (b *bulletin) say(remark string) { fmt.Fprintln(b.out, " ", cliutil.Text(remark)) }

func (b *bulletin) hear(text []byte) {
	var n news
	if json.Unmarshal(text, &n) != nil {
		return
	}
	if n.Warning != "" {
		b.say("WARNING: " + n.Warning)
		return
	}
	pulse := n.Pulse
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.pulses[pulse.Second] = append(b.pulses[pulse.Second], pulse); len(b.pulses[pulse.Second]) == 1 {
		time.AfterFunc(time.Second, func() {
			b.mu.Lock()
			defer b.mu.Unlock()
			fmt.Fprintf(b.out, "  at %3d s: %s\n", pulse.Second, report.Glance(b.pulses[pulse.Second]))
		})
	}
}

// odometer is what a machine has done since it started. Zeros read as "unknown".
type odometer struct {
	report.Time             // In seconds, over all cores.
	in, out, packets uint64 // Through the busiest network card, since a tunnel's bytes pass through two.
}

func readOdometer() (o odometer) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return o
	}
	stat, _ := proc.Stat()
	t := stat.CPUTotal
	o.Time = report.Time{Computing: t.User + t.Nice, Kernel: t.System + t.IRQ + t.SoftIRQ, Stolen: t.Steal, Disk: t.Iowait, Idle: t.Idle}
	cards, _ := proc.NetDev()
	delete(cards, "lo")
	for _, card := range cards {
		o.in, o.out = max(o.in, card.RxBytes), max(o.out, card.TxBytes)
		o.packets = max(o.packets, card.RxPackets+card.TxPackets)
	}
	return o
}

// since returns the shares of the time that has passed since an earlier reading.
func (o *odometer) since(before odometer) report.Time {
	total := func(t report.Time) float64 { return t.Computing + t.Kernel + t.Stolen + t.Disk + t.Idle }
	share := func(now, then float64) float64 { return (now - then) / max(total(o.Time)-total(before.Time), 1e-9) }
	return report.Time{
		Computing: share(o.Computing, before.Computing), Kernel: share(o.Kernel, before.Kernel), Stolen: share(o.Stolen, before.Stolen),
		Disk: share(o.Disk, before.Disk), Idle: share(o.Idle, before.Idle),
	}
}

// advance returns what the machine has done since the last reading.
func (o *odometer) advance() report.Pulse {
	before := *o
	*o = readOdometer()
	spent := o.since(before)
	return report.Pulse{
		Busy: spent.Computing + spent.Kernel + spent.Stolen, Stolen: spent.Stolen,
		BytesIn: o.in - before.in, BytesOut: o.out - before.out, Packets: o.packets - before.packets,
	}
}
