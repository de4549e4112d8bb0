package health

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"vouch/internal/wire"
)

// The kinds of problem with the vault.
const (
	LateShards     Kind = "vault_late_shards"
	DamagedObjects Kind = "vault_damaged_objects"
)

// LongestLag is how long the vault may lack a block without an alarm.
const LongestLag = 5 * time.Minute

// Vault sums up the shards' catalogs.
type Vault struct {
	Place string `json:"place"`
	// LagS is the age of the oldest change that no restore point has. It is zero only if there is none.
	LagS         float64 `json:"lag_s"`
	Bytes        uint64  `json:"bytes"`
	Objects      uint64  `json:"objects"`
	WaitingBytes uint64  `json:"waiting_bytes"`
	// Searching shards are going over all their blocks, for the first upload or after damage. What they find is not in WaitingBytes.
	Searching       int       `json:"searching_shards"`
	UnreadBlocks    uint64    `json:"unread_blocks"` // No server could supply them.
	DamagedObjects  uint64    `json:"damaged_objects"`
	ReplacedObjects uint64    `json:"replaced_objects"` // Damaged ones, ever.
	OldestPoint     time.Time `json:"oldest_point,omitzero"`
	NewestPoint     time.Time `json:"newest_point,omitzero"`
	// LocalForS is how long the servers keep blocks, or zero for ever. They may lack those in ColdBytes of objects.
	LocalForS float64 `json:"local_for_s"`
	ColdBytes uint64  `json:"cold_bytes"`
	// Unerased says that it may still have a purged file's bytes.
	Unerased bool      `json:"unerased"`
	Audited  time.Time `json:"audited"` // The least recent shard's.
	// Auditing shards have Checked so many objects so far.
	Auditing int    `json:"auditing_shards"`
	Checked  uint64 `json:"checked_objects"`
	// Problems are what block servers say, each after their names.
	Problems []string `json:"problems"`

	late uint64
}

// SumVault returns nil if no shard has a vault.
func SumVault(shards []*wire.VaultPage, answers []Answer) *Vault {
	at := slices.IndexFunc(shards, func(p *wire.VaultPage) bool { return p.State.Attached() })
	if at < 0 {
		return nil
	}
	first := shards[at].State
	v := &Vault{Place: first.Place, Audited: time.Unix(0, first.AuditedNs).UTC(), Problems: keeperProblems(first.Vault, answers)}
	if p := first.Points; p.GetNewestNs() != 0 {
		v.OldestPoint, v.NewestPoint = time.Unix(0, p.OldestNs).UTC(), time.Unix(0, p.NewestNs).UTC()
	}
	var without []uint32
	differ := false
	for i, page := range shards {
		s := page.State
		if !s.Attached() {
			without, v.late = append(without, uint32(i+1)), v.late+1
			continue
		}
		v.LagS = max(v.LagS, page.Lag().Round(time.Millisecond).Seconds())
		v.Bytes, v.Objects, v.WaitingBytes = v.Bytes+s.Bytes+s.RetiredBytes, v.Objects+s.Objects+s.Retired-s.Deleted, v.WaitingBytes+s.QueuedBytes
		v.UnreadBlocks, v.DamagedObjects, v.Unerased = v.UnreadBlocks+s.Unread, v.DamagedObjects+s.Damaged, v.Unerased || !s.Erased()
		v.LocalForS, v.ColdBytes = max(v.LocalForS, s.LocalFor().Seconds()), v.ColdBytes+s.ColdBytes
		if s.LocalForNs != first.LocalForNs {
			differ = true
		}
		v.ReplacedObjects += s.DamageFound - min(s.DamageFound, s.Damaged)
		if audited := time.Unix(0, s.AuditedNs).UTC(); audited.Before(v.Audited) {
			v.Audited = audited
		}
		if s.Audit != nil {
			v.Auditing, v.Checked = v.Auditing+1, v.Checked+s.Audit.Objects
		}
		if s.Walk != nil {
			v.Searching++
		}
		if page.Lag() > LongestLag || s.ColdObjects > 0 && len(v.Problems) > 0 { // Its files may then be unreadable.
			v.late++
		}
	}
	if without != nil {
		v.Problems = append(v.Problems, fmt.Sprintf("shards %s do not use it: run 'vouch admin vault init' again", ranges(without)))
	} else if differ {
		v.Problems = append(v.Problems, "the shards differ in how long the servers keep blocks: run 'vouch admin vault set' again")
	}
	return v
}

// keeperProblems says each once, however many servers have it.
func keeperProblems(vault []byte, answers []Answer) []string {
	problems, servers := []string{}, map[string][]string{}
	for _, a := range answers {
		keeper := a.Block.GetKeeper()
		problem := keeper.GetProblem()
		switch {
		case a.Block == nil:
		case keeper == nil:
			problem = "it has yet to be upgraded"
		case problem == "" && !bytes.Equal(keeper.Vault, vault):
			problem = "its vault.key is that of another vault"
		}
		if problem == "" {
			continue
		} else if servers[problem] == nil {
			problems = append(problems, problem)
		}
		servers[problem] = append(servers[problem], a.Server.Name)
	}
	for i, problem := range problems {
		problems[i] = strings.Join(servers[problem], ", ") + ": " + problem
	}
	return problems
}

// Alarms says what is wrong, by its kind.
func (v *Vault) Alarms() (alarms []Problem) {
	if v.late > 0 {
		causes := slices.Clone(v.Problems[:min(len(v.Problems), 3)])
		if v.UnreadBlocks > 0 {
			causes = append(causes, fmt.Sprintf("no server can supply %d blocks: see 'vouch admin fsck'", v.UnreadBlocks))
		} else if v.Searching > 0 {
			causes = append(causes, fmt.Sprintf("%d shards are uploading their earlier blocks", v.Searching))
		}
		lag := fmt.Sprintf("the vault is %v behind", time.Duration(v.LagS)*time.Second)
		if v.ColdBytes > 0 && len(v.Problems) > 0 {
			lag += ", and files that only it has may be unreadable"
		}
		alarms = append(alarms, Problem{Kind: LateShards, Message: strings.Join(append([]string{lag}, causes...), ". ")})
	}
	if v.DamagedObjects > 0 {
		alarms = append(alarms, Problem{Kind: DamagedObjects, Message: fmt.Sprintf("objects in the vault that are damaged, and yet to be replaced: %d", v.DamagedObjects)})
	}
	return alarms
}

func (r *Report) judgeVault(f Facts) {
	known := f.Map != nil && !f.VaultUnknown
	r.Counts[LateShards], r.Counts[DamagedObjects] = Figure{Exact: known}, Figure{Exact: known}
	if r.Vault = SumVault(f.Vault, f.Answers); r.Vault == nil {
		return
	}
	r.Counts[LateShards], r.Counts[DamagedObjects] = Exactly(r.Vault.late), Exactly(r.Vault.DamagedObjects)
	r.Problems = append(r.Problems, r.Vault.Alarms()...)
	for _, problem := range r.Vault.Problems {
		r.Warnings = append(r.Warnings, "the vault: "+problem)
	}
}
