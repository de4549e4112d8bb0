package held

import (
	"bytes"
	"io"
	"sync"

	"vouch/internal/device/rules/finished"
	"vouch/internal/identity"
)

// Secret is the verdict on a save that would give Vouch's own key or token to every member. Like Endless, it is judged afresh after an edit.
var Secret = finished.Verdict{Outcome: finished.Doubtful, Reason: "it has a key or token of Vouch's, which would work for every member"}

const (
	searchStep = 128 << 10
	// mostText is how much is searched at each end of what was written. A close waits for that.
	mostText = 8 << 20
)

var steps = sync.Pool{New: func() any { return new([searchStep]byte) }}

// SecretsIn returns those that a file has from some offset on. Of a file that is not text it searches only the first step.
func SecretsIn(r io.ReaderAt, from, size int64) (secrets []string) {
	buffer := steps.Get().(*[searchStep]byte)
	defer steps.Put(buffer)
	from = max(0, from-identity.Telling)
	for at := from; at < size; at += searchStep - identity.Telling {
		if at-from > mostText {
			at = max(at, size-mostText)
		}
		part := buffer[:min(searchStep, size-at)]
		n, _ := r.ReadAt(part, at)
		secrets = append(secrets, identity.SecretsIn(part[:n])...)
		if n < searchStep || bytes.IndexByte(part, 0) >= 0 {
			break
		}
	}
	return secrets
}
