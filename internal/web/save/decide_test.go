package save

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestAnUploadReplacesOnlyWhatItsAuthorKnewOf(t *testing.T) {
	before, after, lost := Moment{4, 40}, Moment{5, 50}, Moment{9, 45}
	for name, c := range map[string]struct {
		user, device string
		seen, read   Moment
		want         Fate
	}{
		"downloaded since":               {"ben", "desk", before, after, Replaces},
		"downloaded before, listed now":  {"ben", "desk", after, before, Beside},
		"listed before":                  {"ben", "desk", before, Moment{}, Beside},
		"never listed":                   {"ben", "desk", Moment{}, Moment{}, Beside},
		"only listed":                    {"ben", "desk", after, Moment{}, ReplacesUnread},
		"downloaded from a lost history": {"ben", "desk", lost, lost, Beside},
		"her laptop's, listed":           {"ana", "laptop", after, Moment{}, Replaces},
		"her laptop's, after a download": {"ana", "laptop", after, before, Beside},
		"this browser's":                 {"ana", "web", after, before, Replaces},
	} {
		existing := &wire.Revision{Seq: 5, TimeNs: 50, User: c.user, Device: c.device}
		require.Equal(t, c.want, Judge(existing, Knowledge{"ana", "web", ParseMoment(c.seen.String()), ParseMoment(c.read.String())}), name)
	}
	renamed := &wire.Revision{Seq: 5, TimeNs: 50, User: "ana", Device: "web", ContentId: []byte("a colleague's")}
	require.Equal(t, Beside, Judge(renamed, Knowledge{"ana", "web", after, before}))
	require.Equal(t, ReplacesUnread, Judge(renamed, Knowledge{"ana", "web", after, Moment{}}))
	require.Equal(t, Beside, Judge(&wire.Revision{Kind: wire.Kind_DIRECTORY}, Knowledge{Read: after}))
}
