// Package health answers "is anything wrong?" from what the servers said. The console,
// `cluster status`, the metrics and so the alerts all show its one Report. It does no I/O.
package health

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"vouch/internal/usage"
	"vouch/internal/wire"
)

// Facts is what one survey heard.
type Facts struct {
	Map     *wire.ClusterMap // The newest known. Nil if no metadata server answered.
	Answers []Answer         // One for each server on the map.

	Fleet    *wire.Overview // Nil if the control group did not give it, and then FleetErr says why.
	FleetErr error
	// Activity stands in for mass changes while the control group cannot store them.
	Activity []*wire.Activity
	Stops    Stops
	Room     Room
	// Vault has each shard's state, unless they are of a release that has none, or it is unknown.
	Vault        []*wire.VaultPage
	VaultUnknown bool
}

// Kind is a sort of problem. Its text is a label in metrics and a key in JSON.
type Kind string

// Each kind counts what its name says.
const (
	Unanswered          Kind = "unanswered" // Questions whose answers could hide a problem.
	FailingServers      Kind = "failing_servers"
	StoppedGroups       Kind = "stopped_groups"
	ThinGroups          Kind = "thin_groups"      // With too few voters to outlast one's loss.
	Rollbacks           Kind = "rollbacks"        // Of the servers, with no restore or recovery.
	UnkeptDecisions     Kind = "unkept_decisions" // Not beside the backups.
	BlockServersLacking Kind = "lacking_block_servers"
	LostBlocks          Kind = "lost_blocks"
	MissingCopies       Kind = "missing_copies"
	MassChanges         Kind = "mass_change_devices"
	Braked              Kind = "braked_devices"
	Frozen              Kind = "frozen_devices"
	LostSaves           Kind = "lost_save_devices"
	Sick                Kind = "sick_devices"
	Behind              Kind = "behind_devices"
)

// Kinds lists every kind.
var Kinds = []Kind{Unanswered, FailingServers, StoppedGroups, ThinGroups, OneZoneGroups, Rollbacks, UnkeptDecisions, BlockServersLacking, LostBlocks, MissingCopies, OneZoneBlocks, LateShards, DamagedObjects, InReserve, StoppedFolders, OverQuota, NearQuota, MassChanges, Braked, Frozen, Holding, LostSaves, Sick, Behind}

// Problem is one thing that is wrong.
type Problem struct {
	Kind    Kind   `json:"kind"`
	Device  string `json:"device,omitempty"`
	Folder  string `json:"folder,omitempty"`
	Message string `json:"message"`
}

// Report is the answer. Nothing is wrong only if it has no Problems.
type Report struct {
	Problems []Problem `json:"findings"`
	// Warnings say what the cluster is too small to outlast.
	Warnings []string `json:"warnings"`
	// Doubts say what cannot be known until an upgrade is finished.
	Doubts  []string        `json:"doubts"`
	Counts  map[Kind]Figure `json:"counts"`
	Devices Devices         `json:"devices"`
	Servers []Server        `json:"servers"`
	Groups  []Group         `json:"groups"`
	// Folders has the largest, and the largest of those near their quotas. StoredBytes covers all.
	Folders     []usage.Folder `json:"folders"`
	StoredBytes Figure         `json:"stored_bytes"`
	Vault       *Vault         `json:"vault"` // Nil if there is none, or it is unknown.
}

// Judge makes the report.
func Judge(f Facts) Report {
	r := Report{Problems: []Problem{}, Warnings: []string{}, Doubts: []string{}, Counts: map[Kind]Figure{Unanswered: Exactly(0)}}
	if f.Fleet == nil {
		r.unanswered("the control group does not answer, so devices' alarms are unknown: %s", Cause(f.FleetErr))
	}
	if f.Map != nil && !f.Map.Trust.GetClosed() {
		r.Doubts = append(r.Doubts, "who can get in is unknown: an earlier release gave each administrator the signing key. 'vouch admin authority rotate' ends that")
	}
	r.judgeServers(f)
	r.judgeGroups(f)
	r.judgeBlocks(f)
	r.judgeZones(f)
	r.judgeVault(f)
	r.judgeRoom(f)
	r.judgeBrakes(f)
	r.judgeAlarms(f)
	r.judgeHeld(f)
	r.judgeLag(f)
	return r
}

// Messages returns each problem in words.
func (r Report) Messages() []string {
	messages := make([]string, len(r.Problems))
	for i, problem := range r.Problems {
		messages[i] = problem.Message
	}
	return messages
}

func (r *Report) add(kind Kind, device, format string, args ...any) {
	r.Problems = append(r.Problems, Problem{Kind: kind, Device: device, Message: fmt.Sprintf(format, args...)})
}

func (r *Report) unanswered(format string, args ...any) {
	r.Counts[Unanswered] = Exactly(r.Counts[Unanswered].N + 1)
	r.add(Unanswered, "", format, args...)
}

// Cause is an error as people need it: without the line that says only that time ran out.
func Cause(err error) string {
	late := context.DeadlineExceeded.Error()
	return strings.ReplaceAll(strings.TrimSuffix(fmt.Sprint(err), "\n"+late), late, "no answer came in time")
}

// ranges writes numbers briefly, as in "0 to 3, 7".
func ranges(numbers []uint32) string {
	var parts []string
	for rest := slices.Sorted(slices.Values(numbers)); len(rest) > 0; {
		run := 1
		for run < len(rest) && rest[run] == rest[0]+uint32(run) {
			run++
		}
		part := fmt.Sprint(rest[0])
		if run > 1 {
			part += fmt.Sprint(" to ", rest[run-1])
		}
		parts, rest = append(parts, part), rest[run:]
	}
	return strings.Join(parts, ", ")
}

func date(ns int64) string { return time.Unix(0, ns).UTC().Format(time.DateTime) + " UTC" }
