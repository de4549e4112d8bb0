package devicecmd

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/clock"
)

const (
	// logEvery is how often progress is printed when it cannot be redrawn.
	logEvery = 5 * time.Second
	// paceWindow is how far back the rate looks.
	paceWindow = 5 * time.Second
)

// yieldTerminal keeps progress from garbling output that is streaming to the screen.
func yieldTerminal(cmd *cobra.Command) {
	if cliutil.IsTerminal(cmd.OutOrStdout()) {
		cmd.SetErr(io.Discard)
	}
}

// liveLine is one line that a terminal redraws in place.
type liveLine struct {
	out      io.Writer
	terminal bool
	next     time.Time
	drawn    bool
}

func newLiveLine(out io.Writer) *liveLine {
	if cliutil.IsTerminal(out) {
		return &liveLine{out: out, terminal: true}
	}
	return &liveLine{out: out, next: time.Now().Add(logEvery)}
}

func (l *liveLine) show(text string) {
	switch {
	case time.Now().Before(l.next):
	case l.terminal:
		// Wrapping is off while it is drawn, or a long line could not be erased.
		fmt.Fprint(l.out, "\r\x1b[K\x1b[?7l", text, "\x1b[?7h")
		l.drawn = true
	default:
		fmt.Fprintln(l.out, text)
		l.next = time.Now().Add(logEvery)
	}
}

func (l *liveLine) clear() {
	if l.drawn {
		fmt.Fprint(l.out, "\r\x1b[K")
	}
}

// showEvery keeps a line up to date until it is stopped.
func showEvery(ctx context.Context, out io.Writer, describe func(context.Context) string) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	line, done := newLiveLine(out), make(chan struct{})
	go func() {
		defer close(done)
		for clock.Sleep(ctx, watchEvery) {
			if text := describe(ctx); ctx.Err() == nil {
				line.show(text)
			}
		}
	}()
	return func() {
		cancel()
		<-done
		line.clear()
	}
}

// pace turns a growing count into a recent rate.
type pace struct{ samples []sample }

type sample struct {
	at   time.Time
	done int64
}

func (p *pace) perSecond(now time.Time, done int64) float64 {
	p.samples = append(p.samples, sample{now, done})
	for len(p.samples) > 2 && now.Sub(p.samples[1].at) > paceWindow {
		p.samples = p.samples[1:]
	}
	if elapsed := now.Sub(p.samples[0].at); elapsed > 0 {
		return max(0, float64(done-p.samples[0].done)/elapsed.Seconds())
	}
	return 0
}

// describe takes a nil unit for work that is counted in hundredths.
func (p *pace) describe(done, total int64, unit func(int64) string) string {
	if unit == nil {
		percent := func(n int64) string { return fmt.Sprint(n, "%") }
		return percent(done) + outlook(p.perSecond(time.Now(), done), total-done, percent)
	}
	return fmt.Sprintf("%s of %s (%d%%)%s", unit(done), unit(total), 100*done/max(total, 1),
		outlook(p.perSecond(time.Now(), done), total-done, unit))
}

// outlook gives the rate and the time left, once there is a rate.
func outlook(perSecond float64, remaining int64, unit func(int64) string) string {
	if perSecond < 1 {
		return ""
	}
	const longest = 1000 * time.Hour
	left := time.Duration(min(float64(max(remaining, 0))/perSecond+1, longest.Seconds())) * time.Second
	return fmt.Sprintf(", %s/s, %s left", unit(int64(perSecond)), left)
}

func formatBytes(n int64) string { return humanize.IBytes(uint64(max(n, 0))) }

func formatTime(t time.Time) string { return t.Local().Format(time.DateTime) }
