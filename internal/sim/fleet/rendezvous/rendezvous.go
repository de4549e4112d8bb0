// Package rendezvous is where the parts of a run meet before and after it: to
// keep in step, compare clocks, tell how it goes and hand in their records. No save goes through it.
package rendezvous

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"vouch/internal/identity"
)

// Host serves one run's parties.
type Host struct {
	parties []string
	dir     string
	hear    func(news []byte)
	failed  context.Context
	fail    context.CancelCauseFunc

	mu       sync.Mutex
	phases   map[string]*phase
	retired  map[string]bool
	handedIn map[string]bool
	roll     int
	heard    map[string]int // By party: the roll call before its last request.
}

type phase struct {
	arrived   map[string]bool
	firstRoll int
	release   Release
	done      chan struct{}
}

// Release is what every party learns when the last one has arrived.
type Release struct {
	At      time.Time // By the host's clock.
	Message []byte    // What one of them brought.
}

// Serve hosts the named parties until ctx ends, and keeps their records in dir.
// It passes their news to hear, and what it notices of them to say. Only holders of an administrator's credentials get in.
func Serve(ctx context.Context, listener net.Listener, credentials *identity.Credentials, parties []string, dir string, hear func(news []byte), say func(string)) {
	h := &Host{parties: parties, dir: dir, hear: hear, phases: map[string]*phase{}, retired: map[string]bool{}, handedIn: map[string]bool{}, heard: map[string]int{}}
	h.failed, h.fail = context.WithCancelCause(context.WithoutCancel(ctx))
	defer h.fail(errors.New("the run is over"))
	go h.callRolls(h.failed, say)
	mux := http.NewServeMux()
	for step, handle := range map[string]func(party string, w http.ResponseWriter, r *http.Request) error{
		"clock": h.clock, "attend": h.attend, "arrive": h.arrive, "tell": h.tell, "record": h.record, "leave": h.leave,
	} {
		mux.HandleFunc("POST /"+step+"/{party}", func(w http.ResponseWriter, r *http.Request) {
			peer, err := identity.PeerOf(r.TLS.PeerCertificates[0])
			party := r.PathValue("party")
			if err != nil || peer.Role != identity.Admin || !slices.Contains(parties, party) {
				http.Error(w, "not a part of this run", http.StatusForbidden)
				return
			}
			h.hearFrom(party)
			if err := handle(party, w, r); err != nil {
				http.Error(w, err.Error(), http.StatusConflict)
			}
		})
	}
	server := &http.Server{Handler: mux, ReadHeaderTimeout: time.Minute, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)}
	go server.Serve(tls.NewListener(listener, credentials.ServerTLS())) //nolint:errcheck // Parties notice if it stops.
	<-ctx.Done()
	for began := time.Now(); !h.allLeft() && time.Since(began) < farewell; {
		time.Sleep(10 * time.Millisecond)
	}
	server.Close()
}

// farewell is how long the host stays on for parties to hear its last answer.
const farewell = 3 * time.Second

func (h *Host) allLeft() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.retired) == len(h.parties)
}

func (*Host) clock(_ string, w http.ResponseWriter, _ *http.Request) error {
	_, err := fmt.Fprint(w, time.Now().UnixNano())
	return err
}

// attend stays open for a party's life, so that one which dies ends the run for all.
func (h *Host) attend(party string, _ http.ResponseWriter, r *http.Request) error {
	select {
	case <-r.Context().Done():
	case <-h.failed.Done():
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.retired[party] && !h.handedIn[party] {
		h.fail(fmt.Errorf("%s vanished", party))
	}
	return context.Cause(h.failed)
}

func (h *Host) leave(party string, _ http.ResponseWriter, r *http.Request) error {
	reason, err := io.ReadAll(r.Body)
	if len(reason) > 0 {
		h.fail(fmt.Errorf("%s: %s", party, reason))
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.retired[party] = true
	return err
}

func (h *Host) arrive(party string, w http.ResponseWriter, r *http.Request) error {
	message, err := io.ReadAll(r.Body)
	if err != nil {
		return err
	}
	h.mu.Lock()
	p := h.phases[r.URL.RawQuery]
	if p == nil {
		p = &phase{firstRoll: h.roll, arrived: map[string]bool{}, done: make(chan struct{})}
		h.phases[r.URL.RawQuery] = p
	}
	if !p.arrived[party] {
		p.release.Message = append(p.release.Message, message...)
		p.arrived[party] = true
		h.releasePhases()
	}
	h.mu.Unlock()
	select {
	case <-p.done:
		return gob.NewEncoder(w).Encode(p.release)
	case <-h.failed.Done():
		return context.Cause(h.failed)
	}
}

// awaits reports whether a phase still waits for a party. None waits for one that has handed in its record.
func (h *Host) awaits(p *phase) func(party string) bool {
	return func(party string) bool { return !p.arrived[party] && !h.handedIn[party] }
}

func (h *Host) releasePhases() {
	for _, p := range h.phases {
		if p.release.At.IsZero() && !slices.ContainsFunc(h.parties, h.awaits(p)) {
			p.release.At = time.Now()
			close(p.done)
		}
	}
}

func (h *Host) tell(_ string, _ http.ResponseWriter, r *http.Request) error {
	news, err := io.ReadAll(r.Body)
	if err == nil && h.failed.Err() == nil { // What follows a failure would bury its cause.
		h.hear(news)
	}
	return err
}

func (h *Host) record(party string, _ http.ResponseWriter, r *http.Request) error {
	file, err := os.Create(filepath.Join(h.dir, party))
	if err != nil {
		return err
	}
	_, err = io.Copy(file, r.Body)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.handedIn[party] = true
	h.releasePhases()
	return nil
}

// Party is one process's end.
type Party struct {
	client        *http.Client
	address, name string
	cancel        context.CancelCauseFunc
}

// Join waits for the host to answer. The returned context ends if any party fails.
func Join(ctx context.Context, address, name string, credentials *identity.Credentials, patience time.Duration) (*Party, context.Context, error) {
	transport := &http.Transport{TLSClientConfig: credentials.ClientTLS(identity.Admin)}
	p := &Party{client: &http.Client{Transport: transport}, address: address, name: name}
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		_, err := p.post(ctx, "clock", "", nil)
		if err == nil {
			break
		}
		if ctx.Err() != nil || time.Since(began) > patience {
			return nil, nil, fmt.Errorf("the leading machine does not answer: %w", err)
		}
	}
	ctx, p.cancel = context.WithCancelCause(ctx)
	go func() {
		_, err := p.post(context.WithoutCancel(ctx), "attend", "", nil)
		p.cancel(err)
	}()
	go p.answerRolls(ctx)
	return p, ctx, nil
}

func (p *Party) post(ctx context.Context, step, query string, body io.Reader) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprintf("https://%s/%s/%s?%s", p.address, step, p.name, query), body)
	if err != nil {
		return nil, err
	}
	response, err := p.client.Do(request)
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	} else if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, errors.New(strings.TrimSpace(string(reply)))
	}
	return reply, err
}

// Arrive waits until every party has reached the named phase.
func (p *Party) Arrive(ctx context.Context, phase string, message []byte) (release Release, err error) {
	reply, err := p.post(ctx, "arrive", phase, bytes.NewReader(message))
	if err != nil {
		return release, err
	}
	return release, gob.NewDecoder(bytes.NewReader(reply)).Decode(&release)
}

// CompareClocks returns the host's clock minus this machine's, and a bound on
// the error in that: half of the quickest of several round trips.
func (p *Party) CompareClocks(ctx context.Context) (offset, bound time.Duration, _ error) {
	for try := range 20 {
		sent := time.Now()
		reply, err := p.post(ctx, "clock", "", nil)
		half := time.Since(sent) / 2
		theirs, parseErr := strconv.ParseInt(string(reply), 10, 64)
		if err != nil || parseErr != nil {
			return 0, 0, errors.Join(err, parseErr)
		}
		if try == 0 || half < bound {
			offset, bound = time.Unix(0, theirs).Sub(sent.Add(half)), half
		}
	}
	return offset, bound, nil
}

// Tell passes on news that nothing depends on.
func (p *Party) Tell(ctx context.Context, news []byte) {
	_, _ = p.post(ctx, "tell", "", bytes.NewReader(news))
}

// HandIn stores this party's record with the host.
func (p *Party) HandIn(ctx context.Context, record io.Reader) error {
	_, err := p.post(ctx, "record", "", record)
	return err
}

// Leave ends this party's attendance, and with a reason, the whole run.
func (p *Party) Leave(reason error) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	words := ""
	if reason != nil {
		words = reason.Error()
	}
	_, _ = p.post(ctx, "leave", "", strings.NewReader(words)) // If the host is gone, so is the run.
	p.cancel(reason)
}
