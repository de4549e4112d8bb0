package save

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/format"
	"vouch/internal/wire"
)

func TestAnUploadWhoseCheckRanOutOfTimeReplacesNothingUnasked(t *testing.T) {
	place := &wire.Place{Name: []byte("shots.tar.gz")}
	existing := &wire.Revision{Kind: wire.Kind_FILE, Place: place, Content: &wire.Content{Size: 2 << 30}}
	got := &received{content: &wire.Content{Size: 1 << 30}, found: format.Finding{IsPutOff: true}}
	upload := Upload{Path: place.Name, Size: got.content.Size}

	_, err := Writer{}.opFor(t.Context(), upload, got, place, existing)
	require.ErrorAs(t, err, new(Question))
	_, err = Writer{}.opFor(t.Context(), upload, got, place, nil)
	require.NoError(t, err, "a new file")
	upload.Insisted = true
	_, err = Writer{}.opFor(t.Context(), upload, got, place, existing)
	require.NoError(t, err)
}
