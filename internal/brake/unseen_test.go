package brake

import (
	"bytes"
	"errors"
	"testing"

	"vouch/internal/testbed/known"
)

func TestAScriptThatRuinsTextAndKeepsItsLookIsCounted(t *testing.T) {
	text := bytes.Repeat([]byte("The price of the lens is 1200, and it is due on day 31.\n"), 40)
	ruined := bytes.ReplaceAll(text, []byte("1200"), []byte("0000"))
	content := func(b []byte) Content { return Content{uint64(len(b)), LookAt(b)} }
	var fault error
	if Judge(Change{Before: content(text), After: content(ruined), Theirs: true, Format: 5}) == None {
		fault = errors.New("it passes for an edit")
	}
	known.Fails(t, "passes for an edit", fault)
}
