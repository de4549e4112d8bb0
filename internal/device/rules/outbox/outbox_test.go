package outbox_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/wire"
)

// save is an op whose blocks are zeros under made-up hashes.
type save struct {
	outbox.Pending
	patch      int // The bytes of each block's patch, if it has one.
	unreadable bool
	open       bool
}

func (s *save) Block(_ context.Context, index int) ([]byte, error) {
	if s.unreadable {
		return nil, errors.New("unreadable")
	}
	return make([]byte, s.Op.Content.BlockLength(index)), nil
}

func (s *save) Patch(context.Context, int) (*wire.Block, error) {
	if s.patch == 0 {
		return nil, nil
	}
	return &wire.Block{Data: make([]byte, s.patch), Patch: &wire.Patch{}}, nil
}

func (s *save) Close() { s.open = false }

type rig struct {
	*outbox.Outbox[*save]
	t     *testing.T
	files uint64
}

func newRig(t *testing.T) *rig { return &rig{Outbox: outbox.New[*save](), t: t, files: 1} }

func (r *rig) folder(id uint64) *outbox.Queue[*save] {
	return r.AddFolder(&entry.Folder{Id: id, Writer: true})
}

func (r *rig) add(q *outbox.Queue[*save], size int, changed ...uint32) *save {
	r.files++
	content := &wire.Content{Size: uint64(size)}
	for i := range wire.BlockCount(content.Size) {
		hash := wire.Sum(fmt.Append(nil, r.files, i))
		content.Hashes = append(content.Hashes, hash[:]...)
	}
	place := &wire.Place{Directory: wire.RootDirectory, Name: fmt.Append(nil, r.files)}
	s := new(save)
	s.Queued = &entry.Queued{Op: &wire.Op{File: r.files, Place: place, Content: content}, Entry: r.files, Blocks: changed}
	q.Push(s)
	r.Offer(s)
	return s
}

// next returns the next request, or nil.
func (r *rig) next() *wire.CommitRequest {
	for {
		commit := r.Take(func(s *save) outbox.Content { s.open = true; return s })
		if commit == nil {
			return nil
		}
		commit.ReadInline(r.t.Context())
		for _, s := range commit.Ops {
			require.False(r.t, s.open)
		}
		if request := r.Send(commit); request != nil {
			return request
		}
	}
}

func (r *rig) nextUpload() (*save, *outbox.Upload) {
	return r.TakeUpload(func(*save) bool { return false })
}

func (r *rig) accept(request *wire.CommitRequest) {
	require.True(r.t, r.Finish(request, &wire.CommitReply{Outcomes: make([]*wire.Outcome, len(request.Ops))}))
}

func TestWhatGoesInline(t *testing.T) {
	const mib, uploaded = 1 << 20, -1
	for name, c := range map[string]struct {
		size, patch       int
		changed           []uint32
		unreadable        bool
		inline, inherited int
	}{
		"a small file":                   {size: 100, changed: []uint32{0}, inline: 100},
		"a small one that servers have":  {size: 100, inline: 100, inherited: 1},
		"a larger one that servers have": {size: mib, inherited: 1},
		"the largest":                    {size: mib, changed: []uint32{0}, inline: mib},
		"a byte more":                    {size: mib + 1, changed: []uint32{0}, inline: uploaded},
		"a short last block":             {size: 4*mib + 5, changed: []uint32{1}, inline: 5, inherited: 1},
		"patches":                        {size: 12 * mib, patch: 4096, changed: []uint32{0, 2}, inline: 8192, inherited: 1},
		"patches too large together":     {size: 8 * mib, patch: mib/2 + 1, changed: []uint32{0, 1}, inline: uploaded},
		"too many patches":               {size: 36 * mib, patch: 1, changed: []uint32{0, 1, 2, 3, 4, 5, 6, 7, 8}, inline: uploaded},
		"a block that cannot be read":    {size: 100, changed: []uint32{0}, unreadable: true},
		"an empty file":                  {},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			s := r.add(r.folder(1), c.size, c.changed...)
			s.patch, s.unreadable = c.patch, c.unreadable
			request := r.next()
			if c.inline == uploaded {
				require.Nil(t, request)
				_, upload := r.nextUpload()
				require.Len(t, upload.Blocks, len(c.changed))
				r.FinishUpload(s, nil)
				request = r.next()
			}
			require.Equal(t, max(c.inline, 0), wire.DataBytes(request.Blocks...))
			require.Len(t, wire.SplitHashes(request.Inherited), c.inherited)
		})
	}
}

func TestFoldersTakeTurnsWithOneCommitEach(t *testing.T) {
	r := newRig(t)
	busy, quiet := r.folder(1), r.folder(2)
	for range 5 {
		r.add(busy, 900<<10, 0)
	}
	first := r.next()
	require.Len(t, first.Ops, 2, "a third would make it too large")
	require.Nil(t, r.next())
	r.add(quiet, 1, 0)
	r.accept(first)
	require.EqualValues(t, 2, r.next().Folder)
	require.Len(t, r.next().Ops, 2)
	require.Nil(t, r.next())
}

func TestMissingBlocksAreUploadedUntilThatSucceeds(t *testing.T) {
	r := newRig(t)
	q := r.folder(1)
	s := r.add(q, 8<<20)
	lost := s.Op.Content.BlockHash(1)
	require.False(t, r.Finish(r.next(), &wire.CommitReply{Missing: lost[:]}))
	for _, err := range []error{errors.New("refused"), nil} {
		require.Nil(t, r.next())
		_, upload := r.nextUpload()
		require.Equal(t, []outbox.Block{{Index: 1, Hash: lost, Size: wire.BlockSize}}, upload.Blocks)
		r.FinishUpload(s, err)
	}
	require.False(t, r.Finish(r.next(), nil))
	request := r.next()
	require.Empty(t, request.Blocks, "a retry does not send them inline")
	require.Len(t, wire.SplitHashes(request.Inherited), 1)
	r.accept(request)
	require.True(t, q.Idle())
}

func TestARestingFolderSendsNothing(t *testing.T) {
	r := newRig(t)
	q := r.folder(1)
	r.add(q, 1, 0)
	r.add(q, 40<<20, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
	q.Deferral.Deferred(&wire.Deferral{})
	for _, sends := range []bool{false, true} {
		_, upload := r.nextUpload()
		require.Equal(t, sends, upload != nil)
		require.Equal(t, sends, r.next() != nil)
		r.RetryDeferred()
	}
}
