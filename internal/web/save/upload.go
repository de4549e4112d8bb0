package save

import (
	"bytes"
	"context"
	"io"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/blockcodec"
	"vouch/internal/device/rules/format"
	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/web/download"
	"vouch/internal/wire"
)

const (
	putsAtOnce = 4
	// HeldBytes is the most that an upload has in memory: those, the next block and the first.
	HeldBytes = (putsAtOnce + 2) * wire.BlockSize
	// keepPause, for each block so far, is how often an upload has collection spare them.
	keepPause = 50 * time.Millisecond
)

// Upload is a file, or an empty directory, on its way from a browser.
type Upload struct {
	Path []byte
	Knowledge
	Body              io.Reader // Nil for a directory.
	Size              uint64
	Modified, Dropped time.Time
	Insisted          bool // Its person has answered a Question.
}

// Question is why a change is not made unless its person insists. A device would keep such a file to itself.
type Question string

func (q Question) Error() string { return string(q) }

// Saved is an upload that the servers have acknowledged.
type Saved struct {
	Conflict string   `json:"conflict,omitempty"` // Why it is a conflict copy.
	Doubt    string   `json:"doubt,omitempty"`
	Moment   string   `json:"moment,omitempty"`  // For the next upload's Knowledge.Read.
	Receipt  *Receipt `json:"receipt,omitempty"` // Of a file.
}

// Upload commits only once the last byte is stored, so one that is cut publishes nothing, not even its directories.
func (w Writer) Upload(ctx context.Context, u Upload) (Saved, error) {
	if err := w.admit(ctx, u); err != nil {
		return Saved{}, err
	}
	got, err := w.receive(ctx, u)
	if err == nil && u.Size > wire.BlockSize { // A rule may have come meanwhile.
		err = w.admit(ctx, u)
	}
	if err != nil {
		return Saved{}, err
	}
	if got.found, err = w.checkEnd(ctx, got); err != nil {
		return Saved{}, err
	}
	request, occupant, err := w.plan(ctx, u, got)
	if err != nil || len(request.Ops) == 0 {
		return Saved{}, err
	}
	outcomes, err := w.commit(ctx, request)
	if err != nil {
		return Saved{}, err
	}
	last := len(outcomes) - 1
	saved := Saved{Doubt: request.Ops[last].Doubt.GetReason()}
	if u.Body != nil {
		saved.Receipt = &Receipt{w.FolderID(), w.Grant.Folder.Name, u.Path, outcomes[last].File, outcomes[last].Revision, download.ETag(got.content), w.Grant.Restored}
	}
	switch outcomes[last].Result {
	case wire.Outcome_DROPPED, wire.Outcome_REFUSED:
		return saved, refusal("%s", outcomes[last].Reason)
	case wire.Outcome_CONFLICT_COPY:
		saved.Conflict = w.whyBeside(ctx, request.Ops[last], occupant, outcomes[last])
	default:
		if slices.ContainsFunc(outcomes, func(o *wire.Outcome) bool { return o.Result == wire.Outcome_CONFLICT_COPY }) {
			saved.Conflict = "the name of one of its directories is locked or taken"
			break
		}
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		if made, err := w.Revision(ctx, outcomes[last].Revision); err == nil { // It is saved all the same.
			saved.Moment = MomentOf(made.Revision.Cursor()).String()
		}
	}
	return saved, nil
}

// whyBeside explains a conflict copy, for which the shard gives a reason only if a living file is locked.
func (w Writer) whyBeside(ctx context.Context, op *wire.Op, occupant *wire.Revision, outcome *wire.Outcome) string {
	switch {
	case outcome.Reason != "" || occupant != nil && occupant.Kind == wire.Kind_FILE:
		return whyCopied(outcome)
	case occupant != nil && occupant.Kind == wire.Kind_DIRECTORY:
		return "a directory has that name"
	case occupant != nil:
		return "a symbolic link has that name"
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if holder, _ := w.lockOn(ctx, op.Place); holder != "" { // It is saved all the same.
		return "its name" + wire.LockedBy + holder
	}
	return "its name was taken or locked"
}

// received is an upload's content. It keeps the blocks that a check of its format reads most.
type received struct {
	download.Blocks
	content *wire.Content
	ends    map[wire.Hash][]byte
	inline  []*wire.Block
	found   format.Finding
}

func (r *received) Get(ctx context.Context, folder uint64, hash wire.Hash) ([]byte, error) {
	if data := r.ends[hash]; data != nil {
		return data, nil
	}
	return r.Blocks.Get(ctx, folder, hash)
}

func (w Writer) receive(ctx context.Context, u Upload) (*received, error) {
	got := &received{Blocks: w.Blocks, content: &wire.Content{Size: u.Size}, ends: map[wire.Hash][]byte{}}
	puts, ctx := errgroup.WithContext(ctx)
	puts.SetLimit(putsAtOnce)
	send := func(call func(context.Context) error) {
		puts.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			return call(ctx)
		})
	}
	count, kept := wire.BlockCount(u.Size), time.Now()
	for i := 0; i < count && ctx.Err() == nil; i++ {
		data := make([]byte, got.content.BlockLength(i))
		if _, err := io.ReadFull(u.Body, data); err != nil {
			break
		} else if i == 0 && !u.Insisted && identity.HoldsSecret(data[:min(len(data), identity.Telling)]) {
			return nil, Question("it has a key or token of Vouch's, which would work for everyone in the folder")
		}
		hash := wire.Sum(data)
		if got.content.Hashes = append(got.content.Hashes, hash[:]...); i == 0 || i == count-1 {
			got.ends[hash] = data
		}
		if u.Size <= wire.MaxInlineBlockBytes {
			got.inline = append(got.inline, blockcodec.Encode(hash, data))
			break
		}
		send(func(ctx context.Context) error {
			return w.Gateway.Put(ctx, &wire.PutBlockRequest{Folder: w.FolderID(), Blocks: []*wire.Block{blockcodec.Encode(hash, data)}})
		})
		if time.Since(kept) > min(max(time.Duration(i)*keepPause, 2*time.Second), 10*time.Minute) {
			kept = time.Now()
			for hashes := range slices.Chunk(got.content.Hashes, wire.MaxBlockBatch*wire.HashSize) {
				send(func(ctx context.Context) error {
					return w.Gateway.Keep(ctx, &wire.KeepRequest{Folder: w.FolderID(), Hashes: hashes})
				})
			}
		}
	}
	err := puts.Wait()
	if err == nil && len(got.content.Hashes) != count*wire.HashSize {
		err = rpc.Errorf(rpc.Invalid, "the upload was cut short, so nothing was saved")
	}
	return got, err
}

// checkEnd leaves a check put off only if its patience ends, since a browser waits for the answer.
func (w Writer) checkEnd(ctx context.Context, got *received) (format.Finding, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	source := download.NewReader(ctx, got, w.FolderID(), got.content)
	quick, err := format.Check(source, source.Size())
	if !quick.IsPutOff {
		return quick, err
	}
	found, err := format.CheckThoroughly(source, source.Size())
	if err != nil && ctx.Err() != nil {
		return quick, nil
	}
	return found, err
}

// plan looks at the folder as it is once the bytes have come. It also returns what has a file's name, if anything.
func (w Writer) plan(ctx context.Context, u Upload, got *received) (_ *wire.CommitRequest, existing *wire.Revision, _ error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	reply, err := w.Browse(ctx, &wire.BrowseRequest{Path: u.Path, Nearest: true})
	if rpc.CodeOf(err) == rpc.NotFound {
		return nil, nil, errInTheWay
	} else if err != nil {
		return nil, nil, err
	}
	request, nearest := &wire.CommitRequest{Cursor: reply.Head, Blocks: got.inline}, reply.Found.Revision
	directory := nearest.File
	for name := range bytes.FieldsFuncSeq(u.Path[len(reply.Found.Path):], func(r rune) bool { return r == '/' }) {
		op := creation(wire.Kind_DIRECTORY, directory, name, 0o755, u.Dropped.UnixNano())
		request.Ops, directory = append(request.Ops, op), op.File
	}
	if u.Body != nil {
		place := nearest.Place
		existing = nearest
		if last := len(request.Ops) - 1; last >= 0 {
			existing, place, request.Ops = nil, request.Ops[last].Place, request.Ops[:last]
		}
		op, err := w.opFor(ctx, u, got, place, existing)
		if err != nil {
			return nil, nil, err
		}
		if request.Ops = append(request.Ops, op); got.inline == nil {
			request.Uploaded = []uint32{uint32(len(request.Ops) - 1)}
		}
	} else if nearest.Kind != wire.Kind_DIRECTORY {
		return nil, nil, errInTheWay
	}
	if len(request.Ops) > 0 && request.Ops[0].Kind == wire.Kind_DIRECTORY { // Each file of a drop would get its own copy of it.
		if err := w.checkUnlocked(ctx, request.Ops[0].Place); err != nil {
			return nil, nil, err
		}
	}
	for _, op := range request.Ops {
		op.SavedNs = u.Dropped.UnixNano() // So one approval at the brake covers a whole drop.
	}
	return request, existing, nil
}

var errInTheWay = refusal("a file has the name of one of its directories")

func (w Writer) opFor(ctx context.Context, u Upload, got *received, place *wire.Place, existing *wire.Revision) (*wire.Op, error) {
	uploaded := got.found
	op, fate := creation(wire.Kind_FILE, place.Directory, place.Name, 0o644, u.Modified.UnixNano()), Beside
	if op.Content = got.content; existing != nil {
		fate = Judge(existing, u.Knowledge)
	}
	if fate != Beside {
		op = write(existing, got.content, existing.Attributes, u.Modified.UnixNano())
	}
	if fate != Beside && !u.Insisted && uploaded.IsPutOff {
		return nil, Question("it would replace a file, and there was no time to check that it is whole")
	}
	if fate != Beside && !u.Insisted && (uploaded.End == format.Cut || u.Size == 0) {
		old := download.NewReader(ctx, got, w.FolderID(), existing.Content)
		if replaced, err := format.Check(old, old.Size()); err != nil {
			return nil, err
		} else if Spoils(uploaded, u.Size, replaced, existing.Content.GetSize()) {
			return nil, Question("it looks cut short, and would replace a file that is whole")
		}
	}
	if fate == ReplacesUnread && bytes.Equal(existing.Content.GetHashes(), got.content.Hashes) {
		fate = Replaces
	}
	op.Doubt = Mark(path.Base(string(u.Path)), uploaded, fate, u.Insisted)
	return op, nil
}
