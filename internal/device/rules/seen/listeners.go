package seen

import "strings"

// listener is a program that takes in a command's output, or a shell that may, where their descriptors are hidden.
type listener struct {
	*Program
	substitutes bool // It is a shell that surely does, as with $(cat f). That is how a shell reads.
	isGuess     bool // It is a shell that only may. That can make it stale, and never brings it up to date.
}

// Inquire runs before p opens a file to read it, and finds who takes in its output. That may be
// slow, so it is done within unlocked, during which the Table may be used for other calls.
func (p *Program) Inquire(unlocked func(func())) {
	if p.heardBy != nil {
		return
	}
	heardBy := []listener{}
	if p.refresh(); !p.info.OnlyLooks { // A report is no text to save, and a prompt takes one in after every command.
		line := p.line()
		if find := func() { heardBy = append(heardBy, listenersIn(line)...) }; p.info.Descriptors == nil {
			find()
		} else {
			unlocked(find)
		}
	}
	p.heardBy = heardBy
}

func (p *Program) listeners() []listener {
	p.Inquire(func(find func()) { find() })
	return p.heardBy
}

// relative is a program, and a copy of its description that needs no Table.
type relative struct {
	program *Program
	ProcessInfo
}

// line returns p, and those above it that its output may reach: directly, or through shells and wrappers, as in $(sort f | uniq).
func (p *Program) line() []relative {
	line := []relative{{p, p.info}}
	for q := p; q.parent != nil && (q == p || q.info.IsShell || q.info.IsWrapper); q = q.parent {
		q.parent.refresh()
		line = append(line, relative{q.parent, q.parent.info})
	}
	return line
}

func listenersIn(line []relative) (found []listener) {
	const output = 1
	for i, parent := range line[1:] {
		q, hearer := line[i], listener{Program: parent.program}
		held := q.streams()
		switch pipe := held[output]; {
		case q.IsFork && !q.IsShell: // A worker hands its results back by any means.
		case len(held) == 0 && q.Descriptors != nil && !parent.IsShell: // It is hidden, so its output may go anywhere.
		case pipe == "" && parent.IsShell && q.Group != 0 && q.Group == parent.Group:
			hearer.isGuess = true // A terminal's shell gives other commands a group of their own.
		case strings.HasPrefix(pipe, "socket:") && mayHoldPeer(parent.descriptors(), pipe):
		case !strings.HasPrefix(pipe, "pipe:") && !strings.HasPrefix(pipe, "socket:"):
			return found
		case !holdsOtherEnd(parent.descriptors(), pipe):
			continue
		case parent.IsShell: // It also holds a pipeline's pipe, until it has started the next command.
			hearer.substitutes = parent.ComesToRead == nil || parent.ComesToRead()
			if hearer.isGuess = !hearer.substitutes; !holdsOtherEnd(parent.descriptors(), pipe) {
				continue
			}
		}
		found = append(found, hearer)
	}
	return found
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

func (info ProcessInfo) descriptors() map[int]string {
	if info.Descriptors == nil {
		return nil
	}
	return info.Descriptors()
}

func (info ProcessInfo) streams() map[int]string {
	if info.Streams == nil {
		return info.descriptors()
	}
	return info.Streams()
}
