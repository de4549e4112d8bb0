package outbox

import (
	"context"
	"errors"

	"vouch/internal/wire"
)

const (
	// uploadsAhead is how many of a folder's saves may upload before their turn to be committed.
	uploadsAhead = 8
	// UnaskedBlocks is how many blocks of a file are sent without asking whether the servers have them.
	UnaskedBlocks = 2
)

// ErrRotten means that an upload has no good copy to send. Unlike any other failure,
// it calls for no pause: the core gives the save up, or keeps it until that can change.
var ErrRotten = errors.New("the save is damaged")

// Upload is blocks that must be on the servers before their commit.
type Upload struct {
	Folder uint64
	ID     uint64 // For PutBlockRequest.Upload.
	Blocks []Block
	// Unasked has them sent at once, which saves a round trip.
	Unasked bool

	// Permit, if set, is asked just before each try to send anything. An upload that it refuses ends.
	Permit func() bool
	// Read returns a block that the servers lack, checked against its hash. Calls may overlap.
	Read func(context.Context, Block) ([]byte, error)
	// Patch, if set, is a Content's.
	Patch func(ctx context.Context, index int) (*wire.Block, error)
	// Splice, if set, describes what Read returned by blocks that the servers have, or returns nil.
	Splice func(Block, []byte) *wire.Splice
	// Recycle, if set, takes back what Read returned, once nothing refers to it.
	Recycle func([]byte)
	// Finish, if set, must be told how the upload ended. One that failed is offered again at once.
	Finish func(error)
}

// IsEarly reports whether the blocks are of a file that is still being written.
func (u *Upload) IsEarly() bool { return u.Finish == nil }

// Block is one block of an Upload.
type Block struct {
	Index int
	Hash  wire.Hash
	Size  int
}

// BlockOf describes a block of some content.
func BlockOf(content *wire.Content, index int) Block {
	return Block{index, content.BlockHash(index), content.BlockLength(index)}
}

// IsIn reports whether some content has the block, at its index.
func (b Block) IsIn(content *wire.Content) bool {
	return b.Index < wire.BlockCount(content.GetSize()) && content.BlockHash(b.Index) == b.Hash
}

// NeedUpload has an op's blocks uploaded before it is sent.
func (b *Outbox[O]) NeedUpload(o O) {
	o.pending().State = NeedsUpload
	b.uploads = append(b.uploads, o)
	b.Uploadable.Raise()
}

// TakeUpload returns the next op to upload that the core does not hold back, or a nil Upload.
// The core supplies the Upload's functions. Any number may be out at once.
func (b *Outbox[O]) TakeUpload(heldBack func(O) bool) (none O, _ *Upload) {
	b.lookAhead()
	for range b.uploads {
		o := b.uploads[0]
		p := o.pending()
		if b.uploads[0], b.uploads = none, b.uploads[1:]; p.State != NeedsUpload {
			continue
		}
		if !p.from.MaySend() || heldBack(o) {
			b.uploads = append(b.uploads, o)
			continue
		}
		upload := &Upload{Folder: p.from.folder.Id, ID: p.Bytes.GetVersion()}
		upload.Unasked = p.Unique && len(p.Blocks) <= UnaskedBlocks && p.from.HasRoom()
		p.State, p.Unique = Uploading, false
		p.from.uploading++
		for _, index := range p.toUpload() {
			upload.Blocks = append(upload.Blocks, BlockOf(p.Op.Content, int(index)))
		}
		return o, upload
	}
	return none, nil
}

// lookAhead starts the uploads of saves that are still behind others, so that these overlap.
func (b *Outbox[O]) lookAhead() {
	for _, q := range b.queues {
		for len(q.large) > 0 && (q.large[0].pending().State != Ready || q.uploading < uploadsAhead && q.HasRoom()) {
			var o, none O
			if o, q.large[0], q.large = q.large[0], none, q.large[1:]; o.pending().State == Ready && !o.pending().uploaded {
				b.NeedUpload(o)
				break
			}
		}
	}
}

// FinishUpload has an op sent if its upload succeeded, and uploaded again if not.
func (b *Outbox[O]) FinishUpload(o O, err error) {
	p := o.pending()
	if p.from.uploading--; p.from.uploading == uploadsAhead-1 {
		b.Uploadable.Raise()
	}
	switch {
	case p.State != Uploading:
	case err == nil:
		p.WithoutBytes()
		p.confirmed, p.lacking = true, nil
		b.Sendable.Raise()
		b.passTurn(p.from)
	default:
		b.NeedUpload(o)
	}
}
