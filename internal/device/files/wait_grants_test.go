package files_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

// granting is a gateway whose welcome to a second folder comes just ahead of its answer.
type granting struct{ *member }

func (g granting) Heads(ctx context.Context, request *wire.HeadsRequest) (*wire.HeadsReply, error) {
	g.SetFolders([]*wire.Grant{
		{Folder: &wire.Folder{Id: folderID, Name: "shared"}, Permission: wire.Permission_WRITE},
		{Folder: &wire.Folder{Id: folderID + 1, Name: "project"}, Permission: wire.Permission_WRITE},
	})
	return g.member.Heads(ctx, request)
}

func TestWaitCoversAFolderThatIsGrantedBeforeTheServersAnswer(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.wait()
		a.stop()
		a.startWith(a.disk.Boot(), granting{a})
		a.connect()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorIs(t, a.Wait(ctx), context.DeadlineExceeded, "nothing of the second folder has come")
	})
}
