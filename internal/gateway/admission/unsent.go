package admission

import "time"

const (
	// sendings is how often a save waits for its gateway's processors to send: to the block servers, the shard and the members.
	sendings = 3
	// unsentEach is about how many bytes are sent for each that a line holds, since content is stored too.
	unsentEach = 2
)

// Sending hears how much waits for the gateway's own processors to send it, and how long they will need.
// The next answers count as that late at least. Only the line's own part counts, since admitting less frees no other.
func (l *Line[K]) Sending(now time.Time, unsent int, wait time.Duration) {
	own := min(float64(unsentEach*l.held)/float64(max(unsent, 1)), 1)
	if l.sending = time.Duration(own * sendings * float64(wait)); l.sending > l.Target {
		l.cut(now, l.held)
	}
}
