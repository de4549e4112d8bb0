package brake

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

// The same bytes are a ruin or a correction, by what was meant. journal/brake.md has the two histories.
func TestAChangeOfNumbersThroughoutATextIsAnEdit(t *testing.T) {
	text := bytes.Repeat([]byte("The price of the lens is 1200, and it is due on day 31.\n"), 40)
	changed := bytes.ReplaceAll(text, []byte("1200"), []byte("0000"))
	content := func(b []byte) Content { return Content{uint64(len(b)), LookAt(b)} }
	require.Equal(t, None, Judge(Change{Before: content(text), After: content(changed), Theirs: true, Format: 5}))
}
