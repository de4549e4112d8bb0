package download

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"time"

	"github.com/hashicorp/golang-lru/v2/expirable"
	"golang.org/x/sync/semaphore"

	"vouch/internal/web/scope"
	"vouch/internal/wire"
)

const (
	// A download is checked again this often, and ends if no check has passed for a lease.
	recheck, lease = 2 * time.Second, 10 * time.Second
	// sitting is how long more ranges of one revision are the same download.
	sitting = 10 * time.Minute
	// pieceBytes is one write, for which a recipient has quiet.Limit.
	pieceBytes = 256 << 10
)

// Log is the activity log.
type Log interface {
	TellDownloads(context.Context, *wire.Downloads) (*wire.Empty, error)
}

// Recipient is a person's browser, or whoever has a link.
type Recipient struct {
	scope.Scope
	User, Device string // As in the log.
	Source       string // A link's visitor. A browser has none, being its device.
	// StillAllowed asks the cluster again.
	StillAllowed func(context.Context) error
}

func (to Recipient) key() string { return to.Device + " " + to.Source }

// Sender is one front's.
type Sender struct {
	blocks Blocks
	log    Log
	logged *expirable.LRU[string, bool]
	turns  turns
}

// NewSender returns one.
func NewSender(blocks Blocks, log Log) *Sender {
	return &Sender{
		blocks: blocks, log: log, logged: expirable.NewLRU[string, bool](50_000, nil, sitting),
		turns: turns{all: semaphore.NewWeighted(mostInAll), visitors: map[string]*line{}},
	}
}

// ETag changes just when the bytes do.
func ETag(content *wire.Content) string { return wire.Sum(content.GetHashes()).String()[:32] }

// Inert sets the headers with which no content can act as a page. Pictures and players ignore them.
func Inert(h http.Header, name, mediaType string) {
	h.Set("Content-Type", mediaType)
	h.Set("Content-Disposition", attachment(strings.ToValidUTF8(name, "_")))
	h.Set("Content-Security-Policy", "sandbox; default-src 'none'; frame-ancestors 'none'")
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Cache-Control", "private, no-cache")
}

var unquotable = regexp.MustCompile(`[^ -~]|["%\\]`)

// attachment follows RFC 6266's advice, since curl reads only the plain name, and browsers undo percent escapes in it.
func attachment(name string) string {
	plain := unquotable.ReplaceAllString(name, "_")
	header := `attachment; filename="` + plain + `"`
	if plain != name {
		header += "; filename*=utf-8''" + strings.ReplaceAll(url.QueryEscape(name), "+", "%20")
	}
	return header
}

// File answers with a revision, or the ranges asked for. It returns an error only if it has sent nothing.
func (s *Sender) File(w http.ResponseWriter, r *http.Request, to Recipient, revision *wire.Revision, mediaType string) error {
	return s.send(w, r, to, revision, func(t *transfer) error {
		r.Header.Set("Range", tidyRange(r.Method, r.Header.Get("Range"), revision.Content.GetSize()))
		t.beforeBody = func() error {
			if t.status == http.StatusOK {
				s.logged.Remove(sittingOf(to, revision))
			}
			return s.Record(t.ctx, to, revision)
		}
		Inert(t.Header(), string(revision.Place.Name), mediaType)
		t.Header().Set("ETag", `"`+ETag(revision.Content)+`"`)
		http.ServeContent(t, r, "", time.Time{}, failing{NewReader(t.ctx, s.blocks, to.FolderID(), revision.Content), t.fail})
		if revision.Content.GetSize() == 0 && r.Method == http.MethodGet && t.status == http.StatusOK {
			return t.beforeBody()
		}
		return nil
	})
}

func sittingOf(to Recipient, revision *wire.Revision) string { return to.key() + string(revision.Id) }

// Record logs a download, once in a sitting.
func (s *Sender) Record(ctx context.Context, to Recipient, revision *wire.Revision) error {
	if _, known := s.logged.Get(sittingOf(to, revision)); known {
		return nil
	}
	err := s.record(ctx, to, revision)
	if err == nil {
		s.logged.Add(sittingOf(to, revision), true)
	}
	return err
}

func (s *Sender) record(ctx context.Context, to Recipient, revisions ...*wire.Revision) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	told := &wire.Downloads{Folder: to.FolderID(), User: to.User, Device: to.Device, AgesMs: make([]uint64, len(revisions))}
	for _, revision := range revisions {
		told.Seqs = append(told.Seqs, revision.Seq)
	}
	_, err := s.log.TellDownloads(ctx, told)
	return err
}

// failing tells of the errors that http.ServeContent swallows.
type failing struct {
	*io.SectionReader
	fail func(error)
}

// copyTo writes a range straight from the blocks, which spares each byte a copy.
func (f failing) copyTo(w io.Writer, length int64) (written int64, _ error) {
	content, _, _ := f.Outer()
	start, _ := f.Seek(0, io.SeekCurrent) // That cannot fail.
	for length = min(length, f.Size()-start); written < length; {
		rest, err := content.(*reader).from(start + written)
		if err != nil {
			f.fail(err)
			return written, err
		}
		n, err := w.Write(rest[:min(int64(len(rest)), length-written)])
		if written += int64(n); err != nil {
			return written, err
		}
	}
	return written, nil
}

func (f failing) Read(into []byte) (int, error) {
	n, err := f.SectionReader.Read(into)
	if err != nil && !errors.Is(err, io.EOF) {
		f.fail(err)
	}
	return n, err
}

func (s *Sender) send(w http.ResponseWriter, r *http.Request, to Recipient, first *wire.Revision, write func(*transfer) error) error {
	t := &transfer{Recipient: to, out: w, header: http.Header{}, status: http.StatusOK, beforeBody: func() error { return nil }}
	t.ctx, t.fail = context.WithCancelCause(r.Context())
	defer t.fail(nil)
	t.current.Store(first)
	if err := s.turns.take(t.ctx, cmp.Or(to.Source, to.Device), func(waited bool) error {
		if waited {
			if err := t.check(); err != nil {
				return err
			}
		}
		go t.watch()
		return write(t)
	}); err != nil {
		t.fail(err)
	}
	err := context.Cause(t.ctx)
	if err == nil {
		t.begin()
	} else if t.begun {
		if r.Context().Err() == nil {
			slog.Warn("a download was cut short", "by", to.Device, "error", err)
		}
		panic(http.ErrAbortHandler) // Ending it properly would pass a part for the whole.
	}
	return err
}
