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
	if to := p.info.streams()[output]; strings.HasPrefix(to, "/dev/pts/") || strings.HasPrefix(to, "/dev/tty") {
		r.Source = ByChild
		shell.put(t, r)
	}
}
