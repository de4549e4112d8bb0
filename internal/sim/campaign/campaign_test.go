package campaign

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"vouch/internal/blockcodec"
	"vouch/internal/wire"
)

var (
	sliceFaults = flag.Int("faults", 680, "how many faults TestASliceOfTheCampaign injects")
	sliceSeed   = flag.Uint64("seed", 1, "the seed of its first device")
	sliceUntil  = flag.String("until", "", "stop at a violation of this kind")
	sliceOnly   = flag.String("only", "", "inject only the faults whose name starts with this")
)

// The compressor makes its channels on first use, and they must not belong to one test's bubble.
func init() {
	text := make([]byte, pageSize)
	_, _ = blockcodec.Decode(blockcodec.Encode(wire.Sum(text), text), nil)
}

// run plays a campaign on a fake clock, so that waiting costs nothing.
func run(t *testing.T, options Options) (report Report) {
	synctest.Test(t, func(t *testing.T) {
		var err error
		options.Seed, options.Parallel = *sliceSeed, 4
		report, err = Run(t.Context(), options)
		require.NoError(t, err)
	})
	return report
}

func TestASliceOfTheCampaign(t *testing.T) {
	t.Parallel()
	report := run(t, Options{Faults: *sliceFaults, Only: *sliceOnly, MaxViolations: 20, Until: Breach(*sliceUntil)})
	for _, violation := range report.Violations {
		t.Error(violation)
	}
	t.Logf("%d faults", report.FaultsInjected)
	require.NotZero(t, report.Saves)
}

func TestARescanningClientPoisonsItsPeers(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"rot", "writer killed", "file changed beneath", "disk missing"} {
		require.NotZero(t, run(t, Options{Faults: 30, Only: fault, Rescanner: true}).Poisoned, fault)
	}
}

const anyLackIsDamage = "if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM) { return true }"

// Each defence is taken out of the source in turn, and the campaign has to notice.
// A comment that begins "Defence:" marks a place for code that undoes one.
func TestRemovingADefenceBreaksAPromise(t *testing.T) {
	t.Parallel()
	for _, defence := range []struct {
		name, file, code, without, fault string
		breach                           Breach
	}{
		{"reads are verified", "store/content/body.go", " && sums.Match(within/pageSize, pages)", "", "rot", WrongRead},
		{"a draft is checked against what was written", "store/content/read.go", "n == len(part) && layout.Match(run.Offset, part)", "n == len(part)", "rot in unsaved", Poisoned},
		{"a close after an fsync leaves a mark", "store/content/sync.go", "return d.sync(true)", "return d.sync(false)", "client killed", Lost},
		{"an fsync reaches the bytes", "store/content/sync.go", "syncs = append(syncs, side.sync);", "", "client killed", Lost},
		{"bad bytes are kept", "store/content/repair.go", "if rotten {", "if false {", "rot", Silent},
		{"a scrub reads past the cache", "store/content/check.go", "errors.Join(err, file.DropCache())", "errors.Join(err, file.WriteOut(0, 0))", "rot", Unrepaired},
		{"a killed writer has not finished", "programs/intent/closing.go", "w.Ended.Worse(verdict)", "w.Ended", "writer killed", Poisoned},
		{"a failed write spoils a save", "files/drafts.go", "w.FailEdit(change.evidence(), err)", "_ = w", "failing disk", Poisoned},
		{"recovery seals only what is marked", "files/recover.go", "case found.Marked && !w.Unmarked:", "case true:", "client killed", Poisoned},
		{"a passing error is no evidence", "store/sectors/sectors.go", "&& reads(fsys, probeName)", "", "then a failing disk", FalseAlarm},
		{"a killed client's spool is stored", "store/content/recover.go", "r.storeSpooled()", "", "stream cut short", Lost},
		{"the spool is checked", "store/content/spool.go", "== t.sum", "== t.sum || true", "stream with a damaged", Poisoned},
		{"the spool continues only its own stream", "store/content/spool.go", "d.v.state.Clean || d.v.state.Seq < one.entry()", "false", "stream with a stale", WrongRead},
		{"a doubtful index is rebuilt", "upkeep/rebuild/rebuild.go", "if condition == index.Sound && !b.InDoubt() {", "if true {", "index fault", Refetched},
		{"a lack of resources is no evidence", "../disk/errors.go", "// Defence: a lack of resources is no evidence.", anyLackIsDamage, "short of resources", FalseAlarm},
		{"a copy is tested after its sums are taken", "store/content/handover.go", "!bytes.Equal(data[:n], again[:n]) ||", "bytes.Equal(nil, again[:1]) ||", "flip in a buffer", Poisoned},
		{"the record has a sum of its own", "store/content/handover.go", "!v.state.IsIntact()", "false", "flip in the record", Poisoned},
		{"an op has a sum", "files/outbox.go", "o.Op.Sum = o.Op.Checksum()", "", "flip on the way", Lost},
		{"a program must have read what it destroys", "rules/seen/seen.go", "// Defence: a program must have read what it destroys.", "if true { return false }", "editors and", Overwritten},
	} {
		t.Run(defence.name, func(t *testing.T) {
			t.Parallel()
			program := buildWithout(t, filepath.Join("../../device", defence.file), defence.code, defence.without)
			output, err := exec.Command(program, "-test.run", "ASlice", "-faults", "5000", "-only", defence.fault, "-until", string(defence.breach)).CombinedOutput()
			require.Error(t, err, "the campaign did not notice")
			require.Contains(t, string(output), fmt.Sprintf(": %s: ", defence.breach))
		})
	}
}

func buildWithout(t *testing.T, file, code, without string) (program string) {
	path, err := filepath.Abs(file)
	require.NoError(t, err)
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), code), "%s has changed: point this test at the same defence again", file)
	dir := t.TempDir()
	mutant, overlay, program := filepath.Join(dir, "mutant.go"), filepath.Join(dir, "overlay.json"), filepath.Join(dir, "mutant.test")
	replace, err := json.Marshal(map[string]any{"Replace": map[string]string{path: mutant}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlay, replace, 0o600))
	require.NoError(t, os.WriteFile(mutant, []byte(strings.Replace(string(source), code, without, 1)), 0o600))
	output, err := exec.Command("go", "test", "-c", "-o", program, "-overlay", overlay, "-vet=off").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return program
}
