package process

import "strings"

// IsSamba goes by a thread's name, which needs no rights. A server that has a client adds that one's address to its own.
func (t *Table) IsSamba(thread uint32) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	stat, _ := t.stat(thread)
	rest, found := strings.CutPrefix(stat.name, "smbd")
	return found && (rest == "" || strings.ContainsAny(rest[:1], "[: "))
}
