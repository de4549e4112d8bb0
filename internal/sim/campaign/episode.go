package campaign

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/store/content"
	"vouch/internal/disk"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/sim/faultmemory"
)

// patience is how long a healthy device gets to catch up. It is no speed test.
const patience = time.Minute

// dawdle is long enough for a client to sync the state that a save is in halfway.
const dawdle = 70 * time.Millisecond

// tidyTime is long enough for an idle client to free what it no longer needs.
const tidyTime = 3 * time.Second

// episode is the life of one device: round after round of a fault, some work, and a check.
type episode struct {
	seed       uint64
	start      starter
	source     *rand.ChaCha8
	random     *rand.Rand
	medium     *faultdisk.Disk
	disk       disk.FS
	memory     *faultmemory.Memory
	servers    *servers
	client     client
	processes  *processes
	skew       atomic.Int64 // How wrong the device's clock is.
	stopwatch  stopwatch
	names      int
	rounds     int
	judged     int // How much of the log has been checked.
	neverSent  digests
	rotten     [][]byte // Stored files as they were before rot struck them.
	backups    []*faultdisk.Snapshot
	unrecorded bool          // What programs have read may not outlast the client.
	dawdles    bool          // Applications sometimes pause between calls.
	linger     time.Duration // How long a client that has caught up is left to tidy before a power cut.

	storyMu       sync.Mutex
	story, before []string // Of this round and the last.
	violations    []Violation
}

func newEpisode(seed uint64, start starter, sizes []int) (*episode, error) {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	e := &episode{seed: seed, start: start, source: rand.NewChaCha8(key), servers: newServers(seed), neverSent: digests{}, processes: newProcesses()}
	e.random, e.medium = rand.New(e.source), faultdisk.New(faultdisk.Memory(), seed)
	e.memory = faultmemory.New(content.Pooled, seed)
	e.servers.mkdir(subdirectory)
	for _, size := range sizes {
		e.servers.save(peerName, e.freshName(), e.bytes(size))
	}
	if err := e.boot(); err != nil {
		return e, err
	}
	return e, errors.Join(e.catchUp(), e.medium.Settle())
}

// boot ends the client, if one runs, and starts another, offline.
func (e *episode) boot() error {
	e.halt()
	e.disk = e.medium.Boot()
	e.processes.endBrief()
	fsys := e.disk
	started, err := e.start(machine{
		disk: fsys, memory: e.memory, shm: e.medium.Shm(), servers: e.servers, random: rand.NewChaCha8([32]byte(e.bytes(32))),
		clock:   func() time.Time { return time.Now().Add(time.Duration(e.skew.Load())) },
		logger:  slog.New(slog.NewTextHandler(e, nil)),
		runtime: e.medium.Runtime().Boot(), boot: uint64(1 + e.medium.PowerCuts()), processes: e.processes,
		powered: e.medium.Running, stopwatch: e.stopwatch.now,
	})
	if err == nil {
		e.client = started
	}
	return err
}

// halt stops the client: cleanly, unless its disk was taken away first.
func (e *episode) halt() {
	if e.client != nil {
		_ = e.client.stop() // What a failure costs shows in the checks.
		e.client = nil
	}
}

func (e *episode) catchUp() error {
	e.client.connect(true)
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	if err := e.client.wait(ctx); err != nil {
		return fmt.Errorf("wait: %w %q", err, e.client.problems())
	}
	return nil
}

// Write puts the client's log in the story.
func (e *episode) Write(line []byte) (int, error) {
	_, message, _ := bytes.Cut(bytes.TrimSpace(line), []byte(" msg="))
	e.tell("  client: %s", message)
	return len(line), nil
}

func (e *episode) tell(format string, args ...any) {
	e.storyMu.Lock()
	defer e.storyMu.Unlock()
	e.story = append(e.story, fmt.Sprintf(format, args...))
}

func (e *episode) breach(kind Breach, format string, args ...any) {
	e.storyMu.Lock()
	story := slices.Clone(e.story)
	e.storyMu.Unlock()
	for _, p := range e.servers.since(e.judged) {
		story = append(story, fmt.Sprintf("published by %s: %s, %.2x after %.2x, file %x, %d bytes, deleted %t", p.Device, p.path, p.Id, p.Parent, p.File>>48, len(p.data), p.Deleted))
	}
	e.violations = append(e.violations, Violation{e.seed, e.rounds, kind, fmt.Sprintf(format, args...), story, e.before})
}

// round starts and ends with the device and the servers in agreement.
type round struct {
	*episode
	check *checker
	// published judges the round's revisions and the tree that they left.
	published func(log []published, living map[string]published)
	files     map[string][]byte // What applications take each file to hold.
	fsync     bool

	stepsToFault int          // Applications' calls to let through before interrupt.
	interrupt    func() error // Its error ends the application.
	failedWrite  bool

	mayQuarantine bool
	hiddenRot     bool
	redoHidesIt   bool // A recovery applies recent edits again, which may mend the damage unseen.
	evicted       bool
	evidence      []byte            // Damaged bytes that quarantine must hold, unless a save replaced them.
	answered      []byte            // Writes that a killed client had answered, until they turn up.
	promised      map[string][]byte // Likewise, the files of a run.
	runner        process
	heldMustRead  bool
	maxFetches    int // Negative for no limit.
	faults        int
}

func (e *episode) newRound() *round {
	e.storyMu.Lock()
	e.rounds, e.before, e.story = e.rounds+1, e.story, nil
	e.storyMu.Unlock()
	e.judged += len(e.servers.since(e.judged))
	e.servers.takeFetched()
	heads := e.servers.files()
	r := &round{episode: e, check: newChecker(heads, e.breach), files: map[string][]byte{}, maxFetches: -1}
	r.published = r.check.published
	for name, head := range heads {
		r.files[name] = head.data
	}
	return r
}

func (r *round) step() error {
	if r.dawdles && r.random.IntN(4) == 0 {
		r.stopwatch.sleep(dawdle)
	}
	if r.stepsToFault--; r.stepsToFault != -1 || r.interrupt == nil {
		return nil
	}
	r.faults++
	return r.interrupt()
}

func (r *round) anyFile() string {
	names := slices.Sorted(maps.Keys(r.files))
	return names[r.random.IntN(len(names))]
}

func (r *round) run(p pattern, name string) error {
	r.check.nextPattern()
	err := p.run(r, name, r.files[name])
	r.tell("%s on %s (%d bytes now, fsync %t): %v", p.name, name, len(r.files[name]), r.fsync, err)
	return err
}

// work runs a few patterns, the first on the given file, until one fails.
func (r *round) work(name string, patterns []pattern) error {
	for range 1 + r.random.IntN(2) {
		r.fsync = r.random.IntN(2) == 0
		if err := r.run(patterns[r.random.IntN(len(patterns))], name); err != nil {
			return err
		}
		if r.files[name] == nil || r.random.IntN(3) == 0 {
			name = r.anyFile()
		}
		// If the client has rightly given that save up, an edit made blindly would be of another file.
		if r.check.soleCopyHarmed && r.faults > 0 {
			if data, err := r.read(name); err != nil || !bytes.Equal(data, r.files[name]) {
				return err
			}
		}
	}
	return nil
}

// mustWork is work that no fault excuses from succeeding.
func (r *round) mustWork(name string, patterns []pattern) {
	if err := r.work(name, patterns); err != nil {
		r.breach(Unrepaired, "a save failed on a working disk: %v", err)
	}
}

// peerSaves changes a file on another device, by a small edit or a new whole.
func (r *round) peerSaves(name string, small bool) {
	data := r.bytes(r.near(len(r.files[name])))
	if small {
		data = slices.Clone(r.files[name])
		copy(data[r.random.IntN(len(data)-8):], r.bytes(3*pageSize/2))
	}
	r.peerSavesAs(name, data, fmt.Sprint("small edit ", small))
}

func (r *round) peerSavesAs(name string, data []byte, how string) {
	r.tell("a peer saves %s (%s)", name, how)
	r.check.old[digestOf(data)] = true
	r.check.became(name, data, true)
	r.check.unfinished[digestOf(r.files[name])] = true // It may be read until the new one arrives.
	r.files[name] = data
	r.servers.save(peerName, name, data)
}

// waitWhilePowered lets the client work until it has caught up, or lost its disk, or had long enough.
func (r *round) waitWhilePowered(limit time.Duration, work func(context.Context) error) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	go func() {
		for ctx.Err() == nil && r.medium.Running() {
			clock.Sleep(ctx, retryDelay)
		}
		cancel()
	}()
	_ = work(ctx) // The round's end judges the result.
}

// finish lifts the fault, lets the device recover, and checks every promise.
func (r *round) finish() {
	r.medium.Heal()
	r.medium.Runtime().Heal()
	r.interrupt = nil
	if err := r.recover(); err != nil {
		r.breach(Unrepaired, "%v", err)
		return
	}
	r.check.told = r.check.told || len(r.client.problems()) > 0
	heads := r.servers.files()
	r.published(r.servers.since(r.judged), heads)
	r.compare(heads)
	maps.Copy(r.neverSent, r.check.unfinished)
	maps.DeleteFunc(r.neverSent, func(d digest, _ bool) bool { return r.check.old[d] })
	for _, p := range r.servers.since(r.judged) {
		delete(r.neverSent, digestOf(p.data))
		r.noteKept(p.data)
	}
	if r.answered != nil {
		r.breach(Lost, "%d bytes were written before the client was killed, and are not all kept", len(r.answered))
	}
	for name := range r.promised {
		r.breach(Lost, "%s was written and closed, and is not kept", name)
	}
	if fetched := r.servers.takeFetched(); r.maxFetches >= 0 && fetched > r.maxFetches {
		r.breach(Refetched, "%d blocks were fetched, and %d would do", fetched, r.maxFetches)
	}
}

func (r *round) recover() error {
	if r.client == nil || !r.medium.Running() {
		if err := r.boot(); err != nil {
			return fmt.Errorf("start: %w", err)
		}
	}
	if err := r.catchUp(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	// A scrub may find a save lost, and then has its last good revision to wait for.
	_ = r.client.scrub(ctx)
	if r.evicted {
		if err := r.client.refill(ctx); err != nil {
			return err
		}
	}
	if err := errors.Join(r.catchUp(), r.inspectQuarantine(), r.releaseHeld(), r.catchUp()); err != nil {
		return err
	}
	return r.client.scrub(ctx)
}

func (r *round) inspectQuarantine() error {
	items, err := r.client.quarantined()
	kept := r.evidence == nil
	for _, item := range items {
		// Work that an earlier round lost may be set aside once more, since each round empties the quarantine.
		if d := digestOf(item.data); !r.neverSent[d] {
			r.check.setAside(item, r.mayQuarantine || r.isOldRot(item.data))
			r.neverSent[d] = true
		} else {
			r.check.told = true
		}
		r.noteKept(item.data)
		kept = kept || bytes.Contains(item.data, r.evidence)
	}
	if !kept {
		r.breach(Silent, "the damaged bytes are not in quarantine")
	}
	return err
}

// isOldRot reports whether data is a file that rotted in an earlier round, and was replaced unread.
// A power cut or a rebuild can bring it back.
func (e *episode) isOldRot(data []byte) bool {
	if slices.ContainsFunc(e.servers.since(0), func(p published) bool { return bytes.Equal(p.data, data) }) {
		return false
	}
	return slices.ContainsFunc(e.rotten, func(good []byte) bool {
		damaged := 0
		for at := 0; len(good) == len(data) && at < len(good); at += pageSize {
			if end := min(at+pageSize, len(good)); !bytes.Equal(good[at:end], data[at:end]) {
				damaged++
			}
		}
		return damaged == 1
	})
}

// releaseHeld does what a person would: look at each held file, then keep it or not.
func (r *round) releaseHeld() error {
	names, err := r.client.list()
	for _, name := range names {
		if !r.client.isHeld(name) {
			continue
		}
		r.check.told = true
		data, readErr := r.readUnchecked(name)
		if r.noteKept(data); readErr != nil && r.heldMustRead {
			r.breach(Unrepaired, "%s is held, and cannot be read: %v", name, readErr)
		}
		if readErr == nil && (!r.failedWrite || r.heldMustRead) { // A write that failed may have stored any part.
			r.check.read(name, data)
		}
		if readErr != nil || len(data) < 16 || r.random.IntN(2) == 0 {
			r.tell("discard %s", name)
			err = errors.Join(err, r.client.discard(name))
			continue
		}
		r.tell("accept %s", name)
		r.check.closing(name, data)
		r.check.became(name, data, true)
		err = errors.Join(err, r.client.accept(name))
	}
	_, dropErr := r.client.quarantined() // What was just discarded.
	return errors.Join(err, dropErr)
}

// compare requires the mount and the plain files to hold what the servers do.
func (r *round) compare(heads map[string]published) {
	want := slices.Sorted(maps.Keys(heads))
	names, err := r.client.list()
	if slices.Sort(names); err != nil || !slices.Equal(names, want) {
		r.breach(Unrepaired, "the device lists %q (%v) and the servers %q", names, err, want)
		return
	}
	for _, name := range want {
		if data, err := r.readUnchecked(name); err != nil {
			r.breach(Unrepaired, "%s cannot be read: %v", name, err)
		} else if !bytes.Equal(data, heads[name].data) {
			r.breach(WrongRead, "%s differs from the servers' copy", name)
		}
		if r.hiddenRot { // It shows only on the medium.
			_ = r.inPlace(path.Join(mirror, name), plainFile.DropCache)
		}
		if data, err := readFile(r.disk, path.Join(mirror, name)); err != nil || !bytes.Equal(data, heads[name].data) {
			r.breach(Unrepaired, "the plain file %s differs from the servers' copy: %s (%v)", name, difference(data, heads[name].data), err)
		}
	}
}

func difference(got, want []byte) string {
	first, count := -1, 0
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			if count++; first < 0 {
				first = i
			}
		}
	}
	return fmt.Sprintf("%d bytes for %d, and %d of them wrong from offset %d", len(got), len(want), count, first)
}

// trim keeps the folder and its files small, and every file long enough to edit.
func (e *episode) trim(sizes []int) error {
	heads := e.servers.files()
	names := slices.Sorted(maps.Keys(heads))
	e.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	left := 0
	for _, name := range names {
		if size := len(heads[name].data); left < len(sizes) && 16 <= size && size <= 4*slices.Max(sizes) && path.Ext(name) == ".bin" {
			left++
		} else {
			e.servers.save(peerName, name, nil)
		}
	}
	for ; left < len(sizes); left++ {
		e.servers.save(peerName, e.freshName(), e.bytes(sizes[left]))
	}
	return e.catchUp()
}
