package main

import (
	"fmt"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
)

// simulated packages test on a simulated clock, or on none, so no load can fail them.
var simulated = []string{
	"internal/collect/simulation", "internal/device/files", "internal/gateway", "internal/gateway/homes",
	"internal/link", "internal/meta/replica/consensus", "internal/sim/campaign",
}

// delicate packages need a quiet machine. TCP takes a starved test bed for a slow link, and servers under the race detector take starvation for a cut.
var delicate = []string{"internal/warmup", "test/network", "test/specimens"}

// releases are built from the history, and their clusters upgraded.
var releases = []string{"290fff5c", "5bf5791d", "b510e50f", "aaee897"}

// racedTests also run against a product that is built with the race detector.
// It makes that several times slower, so these are ones that reach much of it and time nothing.
var racedTests = strings.Join([]string{
	"TestEveryKindOfChangeSyncs", "TestAnOfflineDeviceRestartsWithItsQueueAndCatchesUp", "TestAnyRevisionCanBeReadAndRestored",
	"TestAMarkerWaitsForASaveThatIsYetToBeJudged", "TestALockKeepsOtherDevicesOut", "TestWatchPrintsEachChangeOnceItIsReadable",
	"TestACopyOrAMoveToAnotherFolderCarriesNoContent", "TestAnInsertionIntoACopyOrBeforeARestartCostsLittleToo",
	"TestADeviceInASiteTakesLargeFilesFromItsNeighbour", "TestAnOfficeCacheServesASiteWithoutNeighbours",
	"TestAFolderIsRenamedUnderItsMembersAndComesBackFromDeletion", "TestPeopleShareAFolderThroughAGroupAndAreNamedForTheirWork",
	"TestAnAdministratorFindsASickDeviceAndUndoesItsWork", "TestAPurgedFileLeavesEveryDisk", "TestARemovalOutlastsRestartsWithoutTheControlGroup",
	"TestSavesMadeDuringAStoppageFollowThoseThatItsRecoveryLost", "TestAWipeSparesOpenFilesAndDatabasesWithWorkInTheirJournals",
}, "|")

// queueTests also run on the real clock. They are named in full, since only a test that compares no time may.
var queueTests = strings.Join([]string{
	"TestCommitsOnAnyGatewayWaitForAFullLinkAndOtherFoldersDoNot", "TestFrozenMembersDoNotHoldAFolderForLong", "TestAHeavyFolderLeavesRoomForOthersCommits",
}, "|")

// plan gives every test of every package a job, and some a second one under other conditions.
// Any package that is not named here counts as on the real clock.
func plan(p programs, cores int) ([]phase, error) {
	first := phase{name: "on a simulated clock", least: cores, most: cores}
	second := phase{name: "on the real clock", isOnRealClock: true, least: cores/4 + 1, most: cores * 5 / 4, busy: cores * 5 / 4}
	third := phase{name: "on a quiet machine", isOnRealClock: true, least: 1, most: cores/5 + 1, busy: cores / 4}
	pl := planner{programs: p}
	for _, dir := range slices.Sorted(maps.Keys(p.tests)) {
		switch {
		case slices.Contains(simulated, dir):
			first.jobs = append(first.jobs, pl.each(job{dir: dir, parallel: cores/3 + 1}, ".")...)
		case slices.Contains(delicate, dir):
			third.jobs = append(third.jobs, pl.each(job{dir: dir, parallel: cores/5 + 1}, ".")...)
		case strings.HasPrefix(dir, "test/"):
			second.jobs = append(second.jobs, pl.each(job{dir: dir, parallel: cores/8 + 1}, ".")...)
		default:
			second.jobs = append(second.jobs, job{name: dir, dir: dir, parallel: cores/6 + 1, program: p.tests[dir], env: p.environment()})
		}
	}
	again := func(name, dir, pattern string, flags []string, env ...string) {
		second.jobs = append(second.jobs, pl.each(job{name: name, dir: dir, parallel: cores/8 + 1, flags: flags, env: env}, pattern)...)
	}
	if os.Geteuid() == 0 { // Root may read and do anything.
		again("as a user", "test/apps", ".", []string{"-as-user"})
	}
	again("raced", "test/e2e", racedTests, nil, "VOUCH_TEST_BUILT="+p.raced, "VOUCH_TEST_RACE=1")
	for _, upgrade := range []struct{ from, dir, pattern string }{
		{"290fff5c", "test/faults", "RollingUpgradeFailsNoSave|OldDevicesWrite|ThroughAnUpgrade"},
		{"b510e50f", "test/faults", "ThatIsTooOld"},
		{"aaee897", "test/faults", "AReleased"},
	} {
		if program := p.released[upgrade.from]; program != "" {
			again("from "+upgrade.from, upgrade.dir, upgrade.pattern, []string{"-from", program})
		}
	}
	// On a simulated clock work takes no time, and there is no TCP. So the limits of a gateway's queues are also tried on the real ones.
	third.jobs = append(third.jobs, pl.each(job{name: "on the real clock", dir: "internal/gateway", parallel: cores/10 + 1, flags: []string{"-real-clock"}}, queueTests)...)
	return []phase{first, second, third}, pl.err
}

type planner struct {
	programs
	err error
}

// each copies a job for every test that matches a pattern. The job's name, if it has one, says how it differs from the plain one.
func (pl *planner) each(model job, pattern string) (jobs []job) {
	if pl.tests[model.dir] == "" {
		return nil
	}
	tests, err := pl.list(model.dir, pattern)
	if err == nil && len(tests) == 0 && pattern != "." {
		err = fmt.Errorf("no test of %s matches %s", model.dir, pattern)
	}
	if i := slices.Index(tests, scriptsTest); i >= 0 {
		var table []byte
		table, err = os.ReadFile(path.Join(model.dir, "testdata/scripts.tsv"))
		tests = slices.Replace(tests, i, i+1, scripts(string(table))...)
		model.env = append(model.env, "VOUCH_V5="+pl.released["b510e50f"], "VOUCH_V6="+pl.released["5bf5791d"])
	}
	if err != nil {
		pl.err = err
	}
	for _, test := range tests {
		j := model
		j.name, j.test, j.program, j.env = j.dir+" "+test, test, pl.tests[j.dir], append(pl.environment(), j.env...)
		if model.name != "" {
			j.name += ", " + model.name
		}
		jobs = append(jobs, j)
	}
	return jobs
}

// scriptsTest has hundreds of subtests, which no program lists. Each is a job.
const scriptsTest = "TestScriptsFindOnlyTheKnownIssues"

func scripts(table string) (subtests []string) {
	for _, row := range strings.Split(strings.TrimSpace(table), "\n")[1:] {
		cells := strings.Split(row, "\t")
		subtests = append(subtests, path.Join(scriptsTest, cells[0], path.Base(cells[1])))
	}
	return subtests
}

// exactly is a pattern for one test or subtest. It takes in the namesakes that package testing numbers.
func exactly(test string) string {
	return "^" + strings.ReplaceAll(regexp.QuoteMeta(test), "/", "$/^") + `(#\d+)?$`
}
