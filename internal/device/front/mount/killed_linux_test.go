package mount

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"vouch/internal/device/front/process"
	"vouch/internal/device/vfs"
)

type refusing struct{ vfs.FileSystem }

func (refusing) SetAttr(context.Context, vfs.Process, vfs.Node, vfs.Change) (vfs.Attr, error) {
	return vfs.Attr{}, syscall.EFBIG
}

// An interrupt may come after the answer. The client would then watch that request for ever, and could not stop.
func TestAnAnsweredTruncationIsForgotten(t *testing.T) {
	processes := process.NewTable()
	defer processes.Free()
	a := newAdapter(t.Context(), refusing{}, processes, newInvalidator())
	l := &loop{adapter: a, protocol: fuse.NewProtocolServer(a, &options), buffers: make(buffers, 1)}
	b, err := l.buffers.take()
	require.NoError(t, err)
	var request fuse.SetAttrIn
	request.Opcode, request.Unique, request.Valid, request.Length = opSetattr, 2, fuse.FATTR_SIZE|fuse.FATTR_FH, uint32(len(bytesOf(&request)))
	a.fetchers.add(t.Context(), &request.InHeader)
	require.NotEmpty(t, l.answer(b, copy(b.request(), bytesOf(&request)), time.Now()))
	require.False(t, a.fetchers.claim(request.Unique))
}
