package finished

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/timings"
)

// world plays a story: steps such as "b writes", parted by commas. The program a opens
// the file. A name's prefix is its parent's, so ab and ac are a's children, and abc is ab's.
type world struct {
	t               *testing.T
	use             *Use
	save            Save
	now             time.Time
	errors          Errors
	statuses        map[ID]*Status
	feeders         []ID
	directed        bool
	calling         bool
	logging, hiding bool
	origins         []ID
	forks           map[ID]Status
	watching        int
	descriptors     int64
	said            uint64
	routine         bool
	looks           int
}

type watch struct {
	*world
	status *Status
}

func (w watch) Status() Status          { w.looks++; return *w.status }
func (w watch) IsOccupied() bool        { return w.calling }
func (w watch) MayHaveOpen(uint64) bool { return true }
func (w watch) HasOpen(uint64) bool     { return false }
func (w watch) Descriptors() int64      { w.looks++; return w.descriptors }
func (w watch) IsDirected() bool        { return w.directed }
func (w watch) Close()                  { w.watching-- }

const inode = 7

func (w watch) Origins() []ID               { return w.origins }
func (w watch) Sources() ([]Source, func()) { return nil, func() {} }
func (w watch) Written() uint64             { return w.said }
func (w watch) EndingForks() map[ID]Status  { return w.forks }

func (w watch) ErrorsGoTo() (uint64, bool) {
	if w.looks++; w.logging {
		return inode, true
	}
	return 0, !w.hiding
}

func (w watch) Feeders() map[ID]Watch {
	feeders := map[ID]Watch{}
	for _, id := range w.feeders {
		feeders[id] = w.watch(id)
	}
	return feeders
}

func (w *world) watch(id ID) Watch {
	w.watching++
	return watch{w, w.statuses[id]}
}

func idOf(name string) ID {
	id, _ := strconv.ParseUint(name, 36, 32)
	return ID(id)
}

var ends = map[string]Status{
	"KILL": KilledBy(Kill), "TERM": KilledBy(Terminate), "INT": KilledBy(Interrupt), "PIPE": KilledBy(BrokenPipe), "SEGV": KilledBy(11),
	"0": ExitedWith(0), "1": ExitedWith(1), "2": ExitedWith(2), "18": ExitedWith(18), "124": ExitedWith(124), "123": ExitedWith(123), "127": ExitedWith(127), "137": ExitedWith(137), "141": ExitedWith(141), "143": ExitedWith(143), "255": ExitedWith(255),
	"unknown": {State: Unknown}, "hidden": {State: Unknown, Provisional: true}, "unsignalled": {State: Exited, Provisional: true},
}

func play(t *testing.T, story string) *world {
	t.Helper()
	w := &world{t: t, save: Save{Size: 100, SizeBefore: 100, Emptied: true}, now: time.Unix(1, 0), errors: Errors{}, statuses: map[ID]*Status{idOf("a"): {}}}
	w.use = Open(inode, idOf("a"), w.watch, w.now)
	for step := range strings.SplitSeq(story, ", ") {
		w.step(strings.Fields(step))
	}
	return w
}

func (w *world) step(words []string) {
	switch words[0] {
	case "size":
		w.save.Size, _ = strconv.ParseInt(words[1], 10, 64)
	case "opens":
		w.use.End()
		w.use = Open(inode, idOf("a"), w.watch, w.now)
	case "routine":
		w.routine = true
	case "unfed":
		w.feeders = nil
	case "emptied":
		w.use.NoteEmptied()
	case "said":
		w.said, _ = strconv.ParseUint(words[1], 10, 64)
	case "dated":
		w.save.Dated = true
	case "controlled":
		w.save.HasControlFile = true
	case "backdated":
		w.save.Backdated = true
	case "new":
		w.save.SizeBefore, w.save.Emptied = 0, false
	case "kept":
		w.save.Emptied = false
	case "synced":
		w.save.Synced = true
	case "stores":
		w.use.WroteMapped(len(words) == 1, w.now)
	case "journaled":
		w.save.Journaled = true
	case "named":
		w.save.Name = words[1]
	case "accepted":
		w.use.Restart()
	case "later":
		w.now = w.now.Add(time.Minute)
	case "release":
		w.use.Judge(w.save, w.now)
	case "waited":
		w.save.Waited, _ = time.ParseDuration(words[1])
	default:
		w.act(words[0], words[1], words[len(words)-1])
	}
}

func (w *world) act(name, verb, object string) {
	id := idOf(name)
	if w.statuses[id] == nil || verb == "starts" {
		w.statuses[id] = &Status{Parent: idOf(name[:len(name)-1])}
	}
	status := w.statuses[id]
	switch verb {
	case "starts":
	case "writes":
		w.use.Wrote(id, []byte("a line\n"))
	case "streams":
		w.use.Wrote(id, []byte("some bytes"))
	case "ends", "drops": // With the file open, or not.
		end, known := ends[object]
		require.True(w.t, known, object)
		end.Parent, end.Forked, end.Command, end.MergesErrors = status.Parent, status.Forked, status.Command, status.MergesErrors
		end.FailedStep, end.LostProducer = status.FailedStep, status.LostProducer
		if *status = end; verb == "ends" {
			w.use.Closed(id, *status, w.errors, w.now)
		}
	case "closes":
		w.use.Closed(id, *status, w.errors, w.now)
	case "catches":
		status.Catches = 1 << (ends[object].Signal - 1)
	case "runs":
		status.Command = Command{Name: object, Executable: object}
	case "logs":
		w.logging = true
	case "hides":
		w.hiding = true
	case "stumbles":
		status.FailedStep = true
	case "orphaned":
		status.LostProducer = true
	case "merges":
		status.MergesErrors = true
	case "shuts":
		status.ClosedOutput = true
	case "originates":
		w.origins = append(w.origins, id)
	case "vanishes": // With a mapping, and no descriptor.
		end := ends[object]
		end.Parent, end.Forked = status.Parent, true
		w.forks = map[ID]Status{id: end}
	case "resets":
		status.Catches = 0
	case "forked":
		status.Forked = true
	case "busy":
		status.Busy = true
	case "stirs":
		status.CPU += 10 * time.Millisecond
	case "computes":
		status.CPU += time.Second
	case "fails", "misreads":
		w.errors.Note(id, verb == "misreads", w.now)
	case "feeds":
		w.feeders = append(w.feeders, id)
	case "adopts":
		w.statuses[idOf("a")].Parent = id
	case "calls":
		w.calling = true
	case "directs", "disconnects":
		w.directed = verb == "directs"
	case "moves":
		w.use.MovedOn(id)
		w.use.MovedOn(status.Parent)
	default:
		w.t.Fatalf("no verb %q", verb)
	}
}

var finished Verdict

var stories = map[string]struct {
	story string
	want  Verdict
}{
	"closes and stays":                   {"a writes, a closes, release, later", finished},
	"closes and exits":                   {"size 1, a writes, a closes, a drops 0", finished},
	"exits with it open":                 {"a writes, a ends 0", finished},
	"only empties it":                    {"size 0, a closes, a drops 0", finished},
	"killed":                             {"a writes, a ends KILL", killed},
	"crashes":                            {"a writes, a ends SEGV", killed},
	"killed after emptying it":           {"size 0, a ends TERM", killed},
	"killed with a second descriptor":    {"a writes, a closes, a ends KILL", killed},
	"killed after an fsync":              {"synced, a writes, a ends KILL", killed},
	"a handler exits 143":                {"a writes, a ends 143", interrupted},
	"a handler closes and exits 143":     {"a catches TERM, a writes, a closes, a drops 143", interrupted},
	"Ctrl-C closes it":                   {"a catches INT, a writes, a closes, a drops INT", interrupted},
	"its handler removes itself first":   {"a catches INT, a writes, a resets, a closes, a drops INT", interrupted},
	"its handler goes before it writes":  {"a catches INT, opens, a resets, a writes, a closes, a drops INT", interrupted},
	"killed after closing":               {"size 1, a catches INT, a writes, a closes, a drops KILL", finished},
	"terminated after closing":           {"size 1, a catches INT, a writes, a closes, a drops TERM", finished},
	"Ctrl-C after fsync and close":       {"size 1, synced, a catches INT, a writes, a closes, a drops INT", finished},
	"Ctrl-C in its next file":            {"size 1, a catches INT, a writes, a closes, a moves on, a drops INT", finished},
	"its child writes the next file":     {"size 1, a writes, a closes, ab moves on", finished},
	"a stranger writes the next file":    {"size 1, a writes, a closes, b moves on", undecided},
	"closes, and its end is never known": {"size 1, a writes, a closes, a drops unknown", finished},

	"shrinks it and stays":                  {"size 99, a writes, a closes", undecided},
	"outlives the grace":                    {"size 1, a writes, a closes, release, later, waited 250ms", finished},
	"shrinks it with an fsync":              {"size 1, synced, a writes, a closes", finished},
	"has handlers, and rests":               {"a catches INT, a writes, a closes, release, later", finished},
	"has handlers, and is seen asleep once": {"a catches INT, a writes, a closes", undecided},
	"has handlers, and wakes again":         {"a catches INT, a writes, a closes, release, later, a busy", undecided},
	"has handlers, and sleeps in a call":    {"a catches INT, a writes, a closes, release, later, a calls, waited 3ms", undecided},
	"has handlers, and runs on":             {"a catches INT, a writes, a closes, a busy", undecided},
	"has handlers, and computes":            {"a catches INT, a writes, a closes, a busy, a computes", finished},
	"has no handlers, and runs on":          {"a writes, a closes, a busy", undecided},
	"never gets the processor":              {"a catches INT, a writes, a closes, a busy, waited 2s", finished},

	"its status is hidden":           {"a writes, a ends hidden", undecided},
	"its status turns out clean":     {"a writes, a ends hidden, a drops 0", finished},
	"its status turns out a kill":    {"a writes, a ends hidden, a drops KILL", killed},
	"its status never comes":         {"a writes, a ends hidden, waited 2s", unknown},
	"nothing can be learnt":          {"a writes, a ends unknown", unknown},
	"only its code is never known":   {"a writes, a ends unsignalled, a drops unknown", finished},
	"it is never waited for":         {"a writes, a ends unsignalled, waited 2s", finished},
	"its hidden code turns out 143":  {"a writes, a ends unsignalled, a drops 143", interrupted},
	"a stranger writes":              {"a closes, b writes, b ends unknown", unknown},
	"the kernel writes for it":       {"a closes, k writes", finished},
	"a writer's id passes on":        {"ab writes, ab ends 0, ab starts, ab writes, ab ends KILL, a closes", killed},
	"a killed child's id passes on":  {"ab writes, ab ends KILL, ab starts, ab closes, a closes", killed},
	"accepted while open, then more": {"ab writes, ab ends KILL, accepted, a writes, a closes", finished},

	"an exception leaves a stump":   {"size 50, a writes, a closes, a drops 1", brokeOff},
	"an exception leaves nothing":   {"size 0, a closes, a drops 1", brokeOff},
	"a panic never closes it":       {"size 99, a writes, a ends 1", brokeOff},
	"a linter mends it and exits 1": {"size 90, a runs ruff, a writes, a closes, a drops 1", finished},
	"a log of a failure":            {"size 200, a logs, a writes, a ends 255", finished},
	"diff under bash":               {"size 1, a runs bash, a closes, a runs diff, a writes, a closes, a drops 1", finished},
	"grep under dash":               {"size 0, a runs dash, a closes, ab runs grep, ab closes, ab drops 1, a closes, a drops 1", finished},

	"a download breaks":                 {"size 200, a streams, a closes, a drops 18", brokeOff},
	"a redirected one breaks":           {"size 200, a closes, a streams, a ends 18", brokeOff},
	"that under dash":                   {"size 200, ab streams, ab ends 18, a closes", brokeOff},
	"one never starts":                  {"size 0, a closes, a ends 18", brokeOff},
	"never starts under dash":           {"size 0, ab ends 18, a closes, waited 1s", brokeOff},
	"a download may yet fail":           {"size 200, a streams, a closes, a busy", undecided},
	"a download is tried again":         {"size 200, ab streams, ab ends 18, ac streams, ac ends 0, a closes", finished},
	"it fails in its next file":         {"size 200, a streams, a closes, a moves on, a drops 18", finished},
	"it syncs, and then fails":          {"synced, a streams, a closes, a drops 18", finished},
	"a report exits with a count":       {"size 1, a closes, a runs pylint, a writes, a ends 18", finished},
	"an answer with no newline":         {"size 200, a runs yamllint, a streams, a closes, a drops 2", finished},
	"a script's printf, then a failure": {"size 200, a closes, a streams, a closes, a drops 18", finished},
	"a wrapper passes on a failure":     {"ab streams, ab ends 0, a ends 18", brokeOff},
	"a piped download breaks":           {"p feeds, a streams, p drops 18, a ends 0", starved},
	"it fails for the closed pipe":      {"p feeds, a streams, a ends 0, p drops 18", finished},
	"a report goes through tee":         {"p feeds, p runs pylint, a writes, p drops 18, a ends 0", finished},

	"an exception in a longer file":    {"size 200, a writes, a closes, a drops 1", brokeOff},
	"one behind a redirection":         {"size 200, a runs bash, a closes, a runs xz, a writes, a closes, a drops 1", brokeOff},
	"it fails with a synced file open": {"synced, a writes, a ends 1", brokeOff},
	"diff meets trouble":               {"a runs diff, a writes, a ends 2", brokeOff},
	"cat finds nothing, under dash":    {"size 0, a runs dash, a closes, ab runs cat, ab closes, ab drops 1, a closes, waited 1s", brokeOff},
	"a script passes on an answer":     {"ab runs sh, abc runs diff, abc writes, abc closes, abc drops 1, ab ends 1, a closes", finished},
	"that answer had no output":        {"a runs sh, a writes, ab runs grep, ab closes, ab drops 1, a ends 1", finished},
	"a script fails after an answer":   {"a runs sh, ab runs diff, ab writes, ab ends 1, ac ends 1, a ends 1", brokeOff},
	"a group's failure ends its shell": {"a runs dash, a closes, a writes, ab ends 1, a closes, a drops 1", brokeOff},
	"a step of a build fails":          {"a runs make, ab writes, ab ends 1, a ends 2", finished},
	"a compiler lists dependencies":    {"named bad.d, a runs cc1, a writes, a closes, a drops 1", finished},
	"a subshell ends with false":       {"a runs bash, a forked, a writes, a ends 1", finished},
	"a hidden program seems to rest":   {"a hides, a catches INT, a writes, a closes, release, later", undecided},
	"rsync's code never comes":         {"backdated, a runs rsync, a writes, a closes, a drops unsignalled, waited 2s", brokeOff},
	"rsync fails before a first byte":  {"new, size 0, a runs rsync, a closes, a drops 2", brokeOff},
	"rsync copies an empty file":       {"new, size 0, a runs rsync, a closes, a drops 0", finished},
	"rsync copies a file of 1970":      {"backdated, a runs rsync, a writes, a closes, a drops 0", finished},
	"a hidden log":                     {"a hides, a closes, a writes, a ends 2, a ends 2", finished},
	"a hidden program's output":        {"a hides, a closes, a writes, a ends 2", brokeOff},
	"an empty log":                     {"size 0, a logs, a closes, a ends 2", finished},
	"a log by name":                    {"named app.log, a writes, a ends 1", finished},
	"half a line of it":                {"named app.log, a streams, a ends 1", brokeOff},
	"a log's writer is killed":         {"a logs, a writes, a ends KILL", killed},
	"a database's program fails":       {"journaled, a writes, a ends 1", finished},
	"a lock file":                      {"kept, a ends 1", finished},
	"a JVM seems to rest":              {"a runs java, a writes, a closes, release, later", undecided},
	"the producer times out":           {"p feeds, a writes, p drops 124, a ends 0", starved},
	"it closes its output first":       {"p feeds, a writes, p shuts, a ends 0, release, p drops 1", starved},
	"a build's log goes through tee":   {"p feeds, p merges, a writes, p drops 2, a ends 0", finished},
	"a log by name goes through tee":   {"named t.log, p feeds, a writes, p drops 1, a ends 0", finished},
	"half a line of that":              {"named t.log, p feeds, a streams, p drops 1, a ends 0", starved},
	"a loop's last test is false":      {"p feeds, p runs bash, p forked, a writes, p drops 1, a ends 0", finished},
	"head cuts the producer off":       {"p feeds, q feeds, q runs head, a writes, q drops 0, p drops 1, a ends 0", finished},
	"a fork's origin cannot read":      {"o originates, a runs rsync, a forked, o misreads, a writes, a closes, a drops 0", misled},
	"a fork dies with the mapping":     {"a closes, ab vanishes KILL, stores, a drops 0", partKilled},
	"another may have stored":          {"stores shared, a ends KILL", partKilled},

	"bash finds no command":           {"size 0, a runs bash, a forked, a closes, a ends 127", brokeOff},
	"bash finds no input":             {"size 0, a runs bash, a forked, a closes, a ends 1", brokeOff},
	"dash finds no command":           {"size 0, a runs dash, emptied, a closes, said 30, a closes, a drops 0", notRun},
	"dash traces a null command":      {"size 0, a runs dash, emptied, a closes, said 4, a closes, a drops 0", finished},
	"an unseen producer gave nothing": {"size 0, a orphaned, a closes, a ends 0", notRun},
	"an unseen producer gave a line":  {"size 1, a orphaned, a writes, a ends 0", finished},
	"a loop's command fails":          {"p feeds, p runs bash, p forked, a writes, p stumbles, p drops 1, a ends 0", starved},
	"that of xargs does":              {"p feeds, p runs xargs, a writes, p stumbles, p drops 123, a ends 0", starved},
	"wget sleeps before it retries":   {"a runs wget, a streams, a closes, release, later, waited 1s", cutOff},
	"wget has dated it":               {"dated, a runs wget, a streams, a closes, release, later, waited 1s", finished},
	"wget reports an earlier failure": {"dated, a runs wget, a streams, a closes, a drops 2", finished},
	"wget begins its next file":       {"a runs wget, a streams, a closes, a moves on", finished},
	"aria2c gives up":                 {"a runs aria2c, a streams, a closes, a moves on, a drops 1", brokeOff},
	"aria2c goes on with others":      {"controlled, a runs aria2c, a streams, a closes, waited 2s", cutOff},

	"dd syncs as it gives up":   {"synced, a runs dd, a writes, a closes, a drops 1", brokeOff},
	"dd syncs, and succeeds":    {"synced, a runs dd, a writes, a closes, a drops 0", finished},
	"git passes on a failure":   {"p feeds, p runs git, a writes, p drops 2, a ends 0", starved},
	"git's message is empty":    {"named COMMIT_EDITMSG, size 0, a runs git, a closes, a ends 1", finished},
	"go run cannot compile":     {"size 0, a runs go, a closes, a ends 1", brokeOff},
	"that before sort":          {"size 0, p feeds, p runs go, opens, p drops 1, a ends 0", starved},
	"go test reports a failure": {"size 1, a runs go, a writes, a ends 1", finished},

	"cp meets an error":              {"a writes, a fails, a closes, a drops 1", misled},
	"dd meets one, and syncs":        {"synced, a writes, a fails, a closes, a drops 1", misled},
	"cat meets one at once":          {"size 0, ab fails, ab closes, ab drops 1, a closes, waited 1s", misled},
	"cat meets one, and others not":  {"ab writes, ab fails, ab ends 1, ac writes, ac ends 0, a closes", misled},
	"a file manager meets one":       {"a writes, a fails, a closes, waited 250ms", misled},
	"it takes an error for the end":  {"a writes, a misreads, a closes, a drops 0", misled},
	"it syncs after a failed read":   {"synced, a writes, a misreads, a closes, a drops 0", finished},
	"it gets over the error":         {"a writes, a fails, a closes, a drops 0", finished},
	"an editor meets one and syncs":  {"synced, a writes, a fails, a closes, waited 250ms", finished},
	"the error was long ago":         {"a fails, later, a writes, a closes, a drops 1", misled},
	"the error came before the open": {"a fails, later, opens, a writes, a closes, a drops 1", brokeOff},
	"the error was another's":        {"b fails, a writes, a closes", finished},

	"killed under dash":                    {"a closes, ab writes, ab ends KILL, a closes", killed},
	"killed under dash, before a write":    {"size 0, ab ends KILL, a closes, waited 1s", killed},
	"dash reports the kill in the file":    {"ab writes, ab ends KILL, a writes, a closes", partKilled},
	"killed after its parent's header":     {"a writes, ab writes, ab ends KILL, a closes", partKilled},
	"killed under a wrapper":               {"ab writes, ab ends KILL, a ends 137", killed},
	"killed under a careless wrapper":      {"ab writes, ab ends KILL, a ends 0", partKilled},
	"timed out":                            {"ab writes, ab ends TERM, a ends 124", partKilled},
	"terminated by the opener":             {"ab writes, ab ends TERM, a closes, a drops 0", partKilled},
	"a script is killed between steps":     {"abc writes, abc ends 0, ab ends KILL, a closes", partKilled},
	"one of several workers is killed":     {"ab writes, ac writes, ab ends KILL, ac writes, ac ends 0, a ends 124", partKilled},
	"a job is killed with its workers":     {"ab writes, ab ends TERM, a ends TERM", partKilled},
	"a bystander is killed":                {"a writes, ab ends KILL, a closes", finished},
	"Ctrl-C stops a shell's loop":          {"a closes, ab writes, ab ends 0, ac ends INT, a closes", partKilled},
	"Ctrl-C stops a loop of builtins":      {"a closes, a writes, ab ends INT, a closes", partKilled},
	"that loop's child is hidden":          {"a writes, ab ends hidden, ab drops INT, a closes", partKilled},
	"a hidden child ends well":             {"a writes, ab ends hidden, ab drops 0, a closes", finished},
	"a group's last step crashes":          {"ab writes, ab ends 0, ac ends SEGV, a closes", partKilled},
	"a group outlives an interrupt":        {"a writes, ab ends INT, a writes, a closes", finished},
	"a group dismisses a helper":           {"a writes, ab ends TERM, a closes", finished},
	"a job interrupts its helper":          {"a writes, ab ends INT, a ends 0", finished},
	"that job under dash":                  {"ab writes, abc ends INT, ab ends 0, a closes", finished},
	"a daemon that it left hangs up":       {"a writes, a ends 0, later, d ends INT", finished},
	"a script ends in head, with pipefail": {"ab writes, ab ends 0, a ends 141", finished},
	"a writer's own pipe breaks":           {"ab writes, ab ends PIPE, a ends 141", killed},
	"a child closes it by exec":            {"a writes, ab closes, a ends KILL", killed},
	"a group goes on":                      {"a writes, abc writes, abc ends TERM, ab ends 124, a writes, a closes", finished},
	"a group ends its last, and succeeds":  {"a closes, a writes, ab writes, ab ends TERM, a closes, a drops 0", finished},
	"a group's last times out":             {"a closes, a writes, ab writes, ab ends TERM, a closes, a drops 124", partKilled},
	"a group starts another program":       {"ab writes, ab ends TERM, ac writes, ac ends 0, a closes", finished},
	"a pool's worker wrote last":           {"ab writes, ac writes, ab ends TERM, ac ends 143, a ends 0", finished},
	"that pool under dash":                 {"abc writes, abc ends TERM, ab ends 0, a closes", finished},
	"that pool's job has yet to end":       {"abc writes, abc ends TERM, ab closes, a closes", undecided},
	"a pool in the opener":                 {"ab forked, ab writes, ab ends TERM, a closes", finished},
	"that pool's worker is killed":         {"ab forked, ab writes, ab ends KILL, a closes", killed},
	"a job kills a child and sums up":      {"ab writes, ab ends KILL, a writes, a ends 0", finished},
	"the launcher is stopped later":        {"a catches INT, a writes, a closes, later, a drops INT, ab writes, ab ends 0", finished},

	"stores, unmaps and stays":          {"a closes, stores", finished},
	"stores and exits":                  {"a closes, a drops 0, stores", finished},
	"stores and is killed":              {"a closes, stores, a drops KILL", killed},
	"stores, closes and is killed":      {"stores, a closes, a drops KILL", killed},
	"stores, and is gone unseen":        {"a closes, a drops unknown, stores", unknown},
	"stores, closes, and is gone":       {"stores, a closes, a drops unknown", finished},
	"closes, and is gone much later":    {"stores, a closes, later, a drops unknown", unknown},
	"unmaps, and is killed afterwards":  {"size 1, a closes, stores, release, a drops KILL", finished},
	"a child with the mapping crashes":  {"stores, ab ends SEGV, a closes", partKilled},
	"a pool with the mapping is ended":  {"ab forked, stores, ab ends TERM, a closes", finished},
	"the producer is killed":            {"p feeds, a writes, p drops KILL, a ends 0", starved},
	"the producer meets an error":       {"p feeds, a writes, p fails, p drops 1, a ends 0", starved},
	"the producer ignores an error":     {"p feeds, a writes, p misreads, p drops 0, a ends 0", starved},
	"the producer exits 1":              {"p feeds, a writes, p drops 1, a ends 0", starved},
	"the producer's pipe is closed":     {"p feeds, a writes, p drops PIPE, a ends 0", finished},
	"the producer's end is never known": {"p feeds, a writes, p drops unknown, a ends 0", finished},
	"the producer is killed afterwards": {"size 1, p feeds, a writes, a closes, release, p drops KILL, a drops 0", finished},
}

// judge gives a program that stays the second look which shows it at rest, unless its fsync must spare it that.
func (w *world) judge(want Verdict) Verdict {
	verdict := w.use.Judge(w.save, w.now)
	stays := slices.ContainsFunc(w.use.programs, func(p *program) bool {
		return w.use.isResponsible(p) && p.status.State == Running && !p.movedOn
	})
	if verdict == undecided && want != undecided && stays && (!w.save.Synced || len(w.errors) > 0) {
		return w.use.Judge(w.save, w.now.Add(timings.Rest))
	}
	return verdict
}

func TestJudge(t *testing.T) {
	for name, c := range stories {
		t.Run(name, func(t *testing.T) {
			w := play(t, c.story)
			require.Equal(t, c.want, w.judge(c.want))
			w.save.Waited = timings.Fate
			require.NotEqual(t, Undecided, w.use.Judge(w.save, w.now).Outcome)
			w.use.End()
			require.Zero(t, w.watching)
		})
	}
}

func TestAParentsErrorCountsOnlyIfItEndedTheInput(t *testing.T) {
	for story, want := range map[string]Verdict{
		"p directs, a writes, p misreads, a closes":                          finished,
		"p directs, a writes, p misreads, p disconnects, a closes":           starved,
		"p directs, a closes, a writes, p misreads, p disconnects, a closes": starved,
	} {
		w := play(t, "p feeds")
		w.statuses[idOf("a")].Parent = idOf("p")
		for step := range strings.SplitSeq(story+", waited 1s", ", ") {
			w.step(strings.Fields(step))
		}
		require.Equal(t, want, w.judge(want), story)
	}
}

func TestOnlyAPurposefulCloseCommitsASyncedFile(t *testing.T) {
	for story, want := range map[string]bool{
		"a writes, a closes":                        true,
		"a runs dd, a writes, a closes, a busy":     true,
		"a writes, a ends 0":                        true,
		"p feeds, a writes, p drops KILL, a closes": false,
		"p feeds, a writes, p drops 0, a closes":    true,
		"a writes, a ends 143":                      false,
		"a writes, a ends hidden":                   false,
		"a writes, a fails, a closes":               false,
		"ab writes, ab ends KILL, a closes":         false,
	} {
		require.Equal(t, want, play(t, story).use.Commits(idOf("a")), story)
	}
	require.False(t, play(t, "a writes, ab closes").use.Commits(idOf("ab")))
}

func TestAParentsErrorKeepsACloseFromCommittingOnlyIfItEndedTheInput(t *testing.T) {
	for story, want := range map[string]bool{
		"p directs, a writes, p misreads, a closes":                true,
		"p directs, a writes, p closes, p misreads, a closes":      true,
		"p directs, a writes, p misreads, a fails, a closes":       false,
		"p directs, a writes, p misreads, p disconnects, a closes": false,
	} {
		w := play(t, "p feeds")
		w.statuses[idOf("a")].Parent = idOf("p")
		for step := range strings.SplitSeq(story, ", ") {
			w.step(strings.Fields(step))
		}
		require.Equal(t, want, w.use.Commits(idOf("a")), story)
	}
}

func TestChildrenThatCameAndWentCostNothing(t *testing.T) {
	for _, child := range []string{"N writes, N ends 0", "N writes, N closes, N drops 0", "N writes, N ends TERM", "N closes", "N ends hidden, N drops 0"} {
		w := play(t, "a closes")
		for i := range 1000 {
			for step := range strings.SplitSeq(child, ", ") {
				words := strings.Fields(step)
				id := ID(1000 + i)
				if w.statuses[id] == nil {
					w.statuses[id] = &Status{Parent: idOf("a")}
				}
				w.act(strconv.FormatUint(uint64(id), 36), words[1], words[len(words)-1])
			}
		}
		require.Less(t, len(w.use.programs), 12, child)
		require.Less(t, w.watching, 12, child)
	}
}

func TestPipelinesThatCameAndWentCostNothing(t *testing.T) {
	w := play(t, "a closes")
	for i := range 1000 {
		producer, consumer := ID(1000+2*i), ID(1001+2*i)
		w.statuses[producer], w.statuses[consumer], w.feeders = &Status{}, &Status{}, []ID{producer}
		w.use.Wrote(consumer, nil)
		*w.statuses[producer], *w.statuses[consumer] = ends["0"], ends["0"]
		w.use.Closed(consumer, ends["0"], w.errors, w.now)
	}
	require.Less(t, len(w.use.programs), 12)
	require.Less(t, w.watching, 12)
}
