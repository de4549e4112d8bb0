package swarm

import (
	"maps"
	"slices"
	"time"

	"vouch/internal/wire"
)

// Verb is what a Step asks for.
type Verb int

// The steps, and what answers each.
const (
	Ask   Verb = iota // Tell Source that the block is wanted. Heard.
	Rely              // The same, to one that is said to be getting it.
	Drop              // Tell Source that it is wanted no longer.
	Take              // Fetch Pieces of it from Source. Took.
	Seek              // Ask the Ledger. Sought.
	Bring             // Fetch it from the servers. End.
	Yield             // Tell the Ledger that a turn, or the wait for one, is over.
	Blame             // Report that Source is slow.
)

// Step is something for a member to do about a block.
type Step struct {
	Verb   Verb
	Key    wire.BlockKey
	Size   int
	Source string
	Pieces Pieces
	Failed []string // As in wire.SeekRequest.
	Late   bool
	Turn   wire.SeekRequest_Turn
}

// Outcome is how a Take ended.
type Outcome int

// The outcomes.
const (
	Came Outcome = iota // And matched its hash.
	Busy
	Failed
)

// Need describes a block that a member wants.
type Need struct {
	Key   wire.BlockKey
	Size  int
	Fresh bool // It has only just been uploaded, so nobody has it from before.
	First bool // Its file cannot be opened without it.
}

// Taker chooses one member's sources. After any other call, and every Tick while it is Waiting, call Next. The zero value is ready.
type Taker struct {
	// Reluctant says that the member would be a poor source, so others had better bring blocks in.
	Reluctant bool
	// Seed differs among members, so that they take different pieces first.
	Seed int

	wants   []*want // Those that a program awaits come first, then those that begin a file, and then the oldest.
	takes   []take
	sources map[string]*source
	crowded time.Time // When it last had takes from several sources, or no room for any.
	steps   []Step

	paces   samples       // The time for a whole block from a source.
	waits   samples       // From wanting a block to having it from one.
	servers time.Duration // Their last pace.
	recent  float64       // Blocks that came, which fade.
	came    time.Time     // The last of them.
}

// Tick is how late a Taker may learn that time has passed.
const Tick = 10 * time.Millisecond

type want struct {
	Need
	// A cache stands in for the servers. Asked by all at once, it would give each the same blocks, and leave them none to swap.
	cache       *wire.Source
	lacking     Pieces
	offers      []offer
	since       time.Time
	awaited     time.Time // Since when, if at all.
	moved       time.Time // When it last had reason to go on waiting.
	firstFed    time.Time
	fed, sought time.Time     // When a piece last came, and when the Ledger last answered.
	brought     time.Time     // Since when.
	turn        time.Duration // Before it is first sought.
	again       time.Time     // When to ask the Ledger for a turn again, if it is waiting for one.
	entered     bool          // The Ledger may hold a place or a turn for it.
	seeks       int           // Not counting those for lateness.
	overtaken   int           // By blocks that were wanted later.
	doing       Verb          // Seek or Bring, or else zero.
}

// offer is where one source stands on one block.
type offer struct {
	*source
	useful       Pieces // Those that it has and the member lacks.
	state        wire.SiteNews_State
	asked, heard time.Time
	reliedOn     bool
	settled      bool // If it declines, that is final.
}

type source struct {
	name             string
	cache            bool
	takes            int
	pace             time.Duration // Zero if unknown.
	spent            time.Duration // On takes, since its pace was unknown.
	paced            time.Time
	rest             time.Duration // After it was last busy.
	busy             time.Time     // Until when.
	shunned          time.Time     // Likewise.
	lastAsked, spoke time.Time
}

type take struct {
	Need
	pieces  Pieces
	from    *source
	began   time.Time
	overdue bool
}

// Waiting reports whether time alone may bring further steps.
func (t *Taker) Waiting() bool {
	return slices.ContainsFunc(t.wants, func(w *want) bool { return w.doing != Bring })
}

// Uses reports whether anything is asked of a source.
func (t *Taker) Uses(name string) bool {
	s := t.sources[name]
	return s != nil && (s.takes > 0 || slices.ContainsFunc(t.wants, func(w *want) bool { return w.offerOf(name) != nil }))
}

func (t *Taker) find(key wire.BlockKey) *want {
	if i := slices.IndexFunc(t.wants, func(w *want) bool { return w.Key == key }); i >= 0 {
		return t.wants[i]
	}
	return nil
}

// Want begins on a block that is not wanted already. End ends it.
func (t *Taker) Want(now time.Time, need Need, sources []*wire.Source) {
	if len(t.wants)+len(t.takes) == 0 {
		maps.DeleteFunc(t.sources, func(_ string, s *source) bool { return now.Sub(s.lastAsked) > paceMemory && now.After(s.shunned) })
	}
	w := &want{Need: need, lacking: PiecesOf(need.Size), since: now, moved: now}
	if need.Fresh && len(sources) > fewSources && (t.Seed+int(need.Key.Hash[0]))%BlockPieces != 0 {
		w.turn = 2 * turnTime // Or those who hear of blocks first would bring them all.
	}
	place := len(t.wants)
	for need.First && place > 0 && !t.wants[place-1].urgent() {
		place--
	}
	t.wants = slices.Insert(t.wants, place, w)
	for _, s := range sources {
		if s.Cache && len(sources) > 1 {
			w.cache = s
		} else {
			t.ask(now, w, s, s.Cache)
		}
	}
}

func (t *Taker) ask(now time.Time, w *want, of *wire.Source, rely bool) {
	if t.sources == nil {
		t.sources = map[string]*source{}
	}
	s := t.sources[of.Name]
	if s == nil {
		s = &source{name: of.Name, cache: of.Cache}
		t.sources[of.Name] = s
	}
	if s.lastAsked = now; now.Sub(s.paced) > paceMemory {
		s.pace, s.spent = 0, 0
	}
	o := w.offerOf(s.name)
	if o == nil {
		w.offers = append(w.offers, offer{source: s, asked: now})
		o = &w.offers[len(w.offers)-1]
	}
	switch o.reliedOn = rely; {
	case now.Before(s.shunned):
		o.decline()
	case o.state != wire.SiteNews_LACKS:
	case rely:
		t.step(Rely, w.Need, s)
	default:
		t.step(Ask, w.Need, s)
	}
}

func (t *Taker) step(verb Verb, need Need, s *source) {
	t.steps = append(t.steps, Step{Verb: verb, Key: need.Key, Size: need.Size, Source: s.name})
}

func (w *want) offerOf(name string) *offer {
	if w != nil {
		if i := slices.IndexFunc(w.offers, func(o offer) bool { return o.name == name }); i >= 0 {
			return &w.offers[i]
		}
	}
	return nil
}

func (o *offer) decline() {
	if o != nil {
		o.state, o.useful, o.settled = wire.SiteNews_DECLINES, 0, true
	}
}

// Hurry says that a program is waiting for a block.
func (t *Taker) Hurry(now time.Time, key wire.BlockKey) {
	if w := t.find(key); w != nil && w.awaited.IsZero() {
		place := slices.IndexFunc(t.wants, func(other *want) bool { return other.awaited.IsZero() })
		w.awaited = now
		t.wants = slices.Insert(slices.DeleteFunc(t.wants, func(other *want) bool { return other == w }), place, w)
	}
}

// Heard takes a source's news. One that lacks the block may have some pieces.
func (t *Taker) Heard(now time.Time, from string, key wire.BlockKey, state wire.SiteNews_State, has Pieces) {
	w := t.find(key)
	o := w.offerOf(from)
	if o == nil || o.state == wire.SiteNews_DECLINES && (o.settled || state != wire.SiteNews_HAS && has == 0) {
		return
	} else if o.state == wire.SiteNews_DECLINES { // Its own upload has ended.
		o.state, o.settled, o.reliedOn = wire.SiteNews_LACKS, true, false
	}
	if !slices.ContainsFunc(w.offers, t.holds) && (state == wire.SiteNews_HAS || has&w.lacking != 0) {
		w.moved = now
	}
	switch o.heard, o.spoke = now, now; state {
	case wire.SiteNews_LACKS:
		o.useful |= has & w.lacking
	case wire.SiteNews_HAS:
		o.state, o.useful = state, w.lacking
	default:
		o.state, o.useful = state, 0
	}
}

// Took ends a Take.
func (t *Taker) Took(now time.Time, step Step, outcome Outcome) {
	i := slices.IndexFunc(t.takes, func(k take) bool { return k.from.name == step.Source && k.Key == step.Key && k.pieces == step.Pieces })
	k, w := t.takes[i], t.find(step.Key)
	t.takes = slices.Delete(t.takes, i, i+1)
	s := k.from
	switch s.takes--; outcome {
	case Came:
		if t.time(now, k); w != nil && w.lacking&k.pieces != 0 {
			if w.fed.IsZero() {
				w.firstFed = now
			}
			w.lacking, w.moved, w.fed = w.lacking&^k.pieces, now, now
			for i := range w.offers {
				w.offers[i].useful &= w.lacking
			}
		}
	case Busy:
		s.rest = min(2*s.rest+Tick/2, takeTime)
		s.busy = now.Add(s.rest)
	case Failed:
		w.offerOf(s.name).decline()
	}
}

// time learns a source's pace from a take that has come.
func (t *Taker) time(now time.Time, k take) {
	s, took := k.from, now.Sub(k.began)
	pace, wasTooSlow := paceOf(took, k.pieces), t.tooSlow(s)
	if t.paces.add(pace); s.pace != 0 {
		pace = (s.pace + pace) / 2
	}
	s.pace, s.paced, s.rest, s.spent = pace, now, 0, s.spent+took
	if t.tooSlow(s) && !wasTooSlow {
		t.step(Blame, k.Need, s)
	}
}

// paceOf returns the time for a whole block.
func paceOf(took time.Duration, pieces Pieces) time.Duration {
	return max(took*BlockPieces/time.Duration(pieces.Count()), 1)
}

// Shun says that a source is of no use for a while, and has forgotten what it was asked.
func (t *Taker) Shun(name string, until time.Time) {
	if s := t.sources[name]; s != nil && until.After(s.shunned) {
		s.shunned = until
	}
	for _, w := range t.wants {
		w.offerOf(name).decline()
	}
}

// Sought takes the Ledger's answer, which is nobody if it gave none.
func (t *Taker) Sought(now time.Time, key wire.BlockKey, answer *wire.Sources) {
	w, earlier := t.find(key), answer.GetAll()
	if w == nil {
		if len(earlier) == 0 {
			t.steps = append(t.steps, Step{Verb: Yield, Key: key})
		}
		return
	}
	if w.entered = w.entered || len(earlier) == 0 && w.needs() != wire.SeekRequest_NONE; w.doing != Seek {
		return
	}
	if w.doing, w.moved, w.sought, w.again = 0, now, now, (time.Time{}); answer.GetWaitMs() > 0 {
		w.again = now.Add(time.Duration(answer.WaitMs) * time.Millisecond)
	} else if len(earlier) == 0 {
		if t.blameHolders(now, w); w.cache == nil {
			t.bring(now, w)
		} else {
			earlier, w.cache = []*wire.Source{w.cache}, nil
		}
	}
	for _, s := range earlier {
		t.ask(now, w, s, true)
	}
}

func (w *want) urgent() bool { return w.First || !w.awaited.IsZero() }

// needs returns a block's claim on the site's link. A small save waits behind no large one, and a cache may have the block.
func (w *want) needs() wire.SeekRequest_Turn {
	switch {
	case w.Size <= wire.MaxInlineBlockBytes, w.cache != nil:
		return wire.SeekRequest_NONE
	case w.urgent():
		return wire.SeekRequest_URGENT
	}
	return wire.SeekRequest_IN_ORDER
}

// blameHolders counts a wait against the sources that had the block, and gave nothing meanwhile.
func (t *Taker) blameHolders(now time.Time, w *want) {
	for _, o := range w.offers {
		if waited := now.Sub(o.heard); t.holds(o) && waited > leastLate && o.paced.Before(o.heard) {
			o.pace, o.spent, o.paced = paceOf(waited, 1), waited, now
			t.step(Blame, w.Need, o.source)
		}
	}
}

func (t *Taker) bring(now time.Time, w *want) {
	w.doing, w.brought = Bring, now
	t.steps = append(t.steps, Step{Verb: Bring, Key: w.Key, Size: w.Size})
}

// End says that a block has come, from wherever, or that it is needed no longer.
func (t *Taker) End(now time.Time, key wire.BlockKey, came bool) {
	w := t.find(key)
	if w == nil {
		return
	}
	t.wants = slices.DeleteFunc(t.wants, func(other *want) bool { return other == w })
	if came {
		t.recent, t.came = t.lately(now)+1, now
		for _, other := range t.wants {
			if other.since.Before(w.since) {
				other.overtaken++
			}
		}
	}
	if w.lacking == 0 {
		t.waits.add(now.Sub(w.since))
	} else if came && w.doing == Bring {
		t.servers = paceOf(now.Sub(w.brought), PiecesOf(w.Size))
	}
	for _, o := range w.offers {
		t.step(Drop, w.Need, o.source)
	}
	if w.entered {
		t.steps = append(t.steps, Step{Verb: Yield, Key: key})
	}
}
