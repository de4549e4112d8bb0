package seen

import (
	"cmp"
	"slices"
	"strings"
)

// kinOf returns, oldest first, the programs that may have started a process whose parent did not. A fork
// shares its image with them. Anything else shares its group with them, and they lead that or still run.
func (t *Table) kinOf(p *Program) (kin []*Program) {
	own, parent := p.info, p.parent.info
	byImage := own.IsFork && own.Image != 0 && own.Image != parent.Image
	byGroup := own.Group != 0 && own.Group != p.process && own.Group != parent.Group
	if !byImage && !byGroup {
		return nil
	}
	for _, q := range t.programs {
		if q.process == p.process || len(q.byPath) == 0 || q.info.Started > own.Started {
			continue
		}
		if byImage && q.info.Image == own.Image ||
			byGroup && q.info.Group == own.Group && (q.process == own.Group || q.is(t.describe(q.process))) {
			kin = append(kin, q)
		}
	}
	slices.SortFunc(kin, func(a, b *Program) int {
		return cmp.Or(cmp.Compare(a.info.Started, b.info.Started), cmp.Compare(a.process, b.process))
	})
	return kin
}

// refresh asks again about a shell: its fork opens a command's files, and then becomes the command.
func (p *Program) refresh() {
	if p.info.IsShell {
		if info, alive := p.table.describe(p.process); info.Stamp != 0 && p.is(info, alive) {
			p.info = info
		}
	}
}

func (p *Program) isShell() bool {
	p.refresh()
	return p.info.IsShell
}

// listener is a program that takes in a command's output, or a shell that may, where their descriptors are hidden.
type listener struct {
	*Program
	substitutes bool // It is a shell that surely does, as with $(cat f). That is how a shell reads.
	isGuess     bool // It is a shell that only may. That can make it stale, and never brings it up to date.
}

// listeners returns the programs that take in p's output, directly or through shells and wrappers, as in $(sort f | uniq).
func (p *Program) listeners() []listener {
	if p.heardBy != nil {
		return p.heardBy
	}
	const output = 1
	if p.heardBy = []listener{}; p.info.OnlyLooks { // Its report is no text to save, and a prompt takes one in after every command.
		return p.heardBy
	}
	for q := p; q.parent != nil && (q == p || q.info.IsShell || q.info.IsWrapper); q = q.parent {
		held := q.descriptors()
		switch pipe := held[output]; {
		case q.info.IsFork && !q.info.IsShell: // A worker hands its results back by any means.
			p.heardBy = append(p.heardBy, listener{Program: q.parent})
		case len(held) == 0 && q.info.Descriptors != nil && !q.parent.info.IsShell: // It is hidden, so its output may go anywhere.
			p.heardBy = append(p.heardBy, listener{Program: q.parent})
		case pipe == "" && q.parent.info.IsShell && q.info.Group != 0 && q.info.Group == q.parent.info.Group:
			// A terminal's shell gives other commands a group of their own.
			p.heardBy = append(p.heardBy, listener{Program: q.parent, isGuess: true})
		case strings.HasPrefix(pipe, "socket:") && mayHoldPeer(q.parent.descriptors(), pipe):
			p.heardBy = append(p.heardBy, listener{Program: q.parent})
		case !strings.HasPrefix(pipe, "pipe:") && !strings.HasPrefix(pipe, "socket:"):
			return p.heardBy
		case holdsOtherEnd(q.parent.descriptors(), pipe):
			p.heardBy = append(p.heardBy, listener{Program: q.parent, substitutes: q.parent.isShell()})
		}
	}
	return p.heardBy
}

// noteViewing frees a shell's commands from its older reading once its person has viewed the target: they choose what
// replaces it. The shell's own writes stay bound. A script, which gives its commands no group of their own, has nobody to choose.
func (p *Program) noteViewing(t Target) {
	const output = 1
	shell := p.parent
	if !p.info.IsViewer || shell == nil || !shell.info.IsShell || p.info.Group == 0 || p.info.Group == shell.info.Group {
		return
	}
	r, _ := shell.own(t)
	if r.Source != ByReading || r.covers(t.Version, Replace) {
		return
	}
	if to := p.descriptors()[output]; strings.HasPrefix(to, "/dev/pts/") || strings.HasPrefix(to, "/dev/tty") {
		r.Source = ByChild
		shell.put(t, r)
	}
}

// holdsOtherEnd tells a program that made a pipe from one that only writes to it too.
func holdsOtherEnd(held map[int]string, pipe string) bool {
	const output, firstOwn = 1, 3
	for number, open := range held {
		if open == pipe && number >= firstOwn && held[output] != pipe {
			return true
		}
	}
	return false
}

// mayHoldPeer is holdsOtherEnd for a socket, as Node gives its children. Its two ends have different names, so any other may be the second.
func mayHoldPeer(held map[int]string, socket string) bool {
	const output, firstOwn = 1, 3
	for number, open := range held {
		if strings.HasPrefix(open, "socket:") && open != socket && number >= firstOwn && held[output] != socket {
			return true
		}
	}
	return false
}

func (p *Program) descriptors() map[int]string {
	if p.info.Descriptors == nil {
		return nil
	}
	return p.info.Descriptors()
}
