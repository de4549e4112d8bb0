package health

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"vouch/internal/blocks/placement"
	"vouch/internal/wire"
)

// copies of each group and of each block are promised.
const copies = 3

// Answer is what one server said of itself, in the field for its role.
type Answer struct {
	Server  *wire.Server
	Meta    *wire.MetaStatus
	Block   *wire.BlockStatusReply
	Gateway *wire.GatewayStats
	Cache   *wire.CacheStatus
	Err     error
	Refused bool // It runs, but will not tell this asker.
}

// Server is one server's state: ok, draining, failing or unknown.
type Server struct {
	Name    string `json:"name"`
	Role    string `json:"role"`
	Zone    string `json:"zone"`
	Address string `json:"address"`
	State   string `json:"state"`
	Detail  string `json:"detail"`

	Block *wire.BlockStatusReply `json:"block,omitempty"`
}

// Group is one Raft group as its leader sees it. Group 0 is the control group.
type Group struct {
	Group  uint32   `json:"group"`
	Leader string   `json:"leader"`
	Voters []string `json:"voters"`
}

func (r *Report) judgeServers(f Facts) {
	failing := Figure{Exact: f.Map != nil}
	r.Servers = make([]Server, len(f.Answers))
	for i, a := range f.Answers {
		detail, ok := a.describe()
		if cut := f.working(a.Gateway.GetUnreached()); ok && len(cut) > 0 && !f.canSaveWithout(a.Gateway.Unreached) {
			detail, ok = fmt.Sprintf("it can store nothing, since it does not reach %s", strings.Join(cut, ", ")), false
		}
		s := Server{Name: a.Server.Name, Role: a.Server.Role, Zone: a.Server.Zone, Address: a.Server.Address, State: "ok", Detail: detail, Block: a.Block}
		switch {
		case a.Refused:
			s.State, failing.Exact = "unknown", false
			r.unanswered("%s will not say how it is: %s", s.Name, detail)
		case !ok:
			s.State = "failing"
			failing.N++
			r.add(FailingServers, "", "%s: %s", s.Name, detail)
		case a.Server.State == wire.Server_DRAINING:
			s.State = "draining"
		}
		r.Servers[i] = s
	}
	r.Counts[FailingServers] = failing
}

// working returns those of some block servers that have answered, and are well. Whoever misses one is cut off from it.
func (f Facts) working(names []string) (working []string) {
	for _, a := range f.Answers {
		if a.Block != nil && a.Block.Problem == "" && slices.Contains(names, a.Server.Name) {
			working = append(working, a.Server.Name)
		}
	}
	return working
}

func (f Facts) canSaveWithout(names []string) bool {
	layout := placement.New(f.Map)
	return layout.Safe(slices.DeleteFunc(slices.Clone(layout.Servers), func(s *wire.Server) bool { return slices.Contains(names, s.Name) }))
}

func (a Answer) describe() (detail string, ok bool) {
	switch {
	case a.Err != nil:
		return Cause(a.Err), false
	case a.Meta.GetProblem() != "":
		return a.Meta.Problem, false
	case a.Meta != nil:
		leads := 0
		for _, group := range a.Meta.Groups {
			if group.Leader == a.Server.Name {
				leads++
			}
		}
		return fmt.Sprintf("leads %d of its %d groups", leads, len(a.Meta.Groups)), true
	case a.Block.GetProblem() != "":
		return a.Block.Problem, false
	case a.Block.GetFull():
		return "its disk is full", false
	case a.Block != nil:
		detail = fmt.Sprintf("copies: %d, %s live, %s free", a.Block.Copies, humanize.IBytes(a.Block.LiveBytes), humanize.IBytes(a.Block.FreeBytes))
		if a.Block.MissingCopies > 0 {
			detail += fmt.Sprintf(", about %d to repair", a.Block.MissingCopies)
		}
		return detail, true
	case a.Cache.GetProblem() != "":
		return a.Cache.Problem, false
	case a.Cache != nil:
		detail := fmt.Sprintf("holds %s of up to %s for %s", humanize.IBytes(a.Cache.Bytes), humanize.IBytes(a.Cache.Limit), a.Server.Site)
		if a.Cache.Damaged > 0 {
			detail += fmt.Sprintf("; damaged blocks dropped: %d", a.Cache.Damaged)
		}
		return detail, true
	case len(a.Gateway.GetStaleShards()) > 0:
		return fmt.Sprintf("it does not hear from shards %s", ranges(a.Gateway.StaleShards)), false
	case a.Gateway != nil:
		return fmt.Sprintf("devices: %d connected, %v behind", a.Gateway.ConnectedDevices, a.behind()), true
	}
	return "it did not answer", false
}

func (r *Report) judgeGroups(f Facts) {
	var statuses []*wire.MetaStatus
	for _, a := range f.Answers {
		statuses = append(statuses, a.Meta)
	}
	var stopped, thin []uint32
	for _, group := range f.Map.GetGroups() {
		view := LeaderView(group.Id, statuses)
		if r.Groups = append(r.Groups, view); view.Leader == "" {
			stopped = append(stopped, group.Id)
		} else if listed := slices.DeleteFunc(slices.Clone(view.Voters), func(name string) bool { return f.Map.Server(name) == nil }); len(listed) < copies {
			thin = append(thin, group.Id)
		}
	}
	if r.Counts[ThinGroups] = (Figure{uint64(len(thin)), f.Map != nil}); len(thin) > 0 {
		r.add(ThinGroups, "", "groups %s are on fewer than %d servers, so one's loss would stop them or lose their files: %d metadata servers must be on the map, upgraded and running", ranges(thin), copies, copies)
	}
	if r.Counts[StoppedGroups] = (Figure{uint64(len(stopped)), f.Map != nil}); len(stopped) > 0 {
		r.add(StoppedGroups, "", "no leader for groups %s, so their commits are refused", ranges(stopped))
	}
}

// LeaderView believes the leader with the highest term, since a deposed one may not know yet.
func LeaderView(group uint32, servers []*wire.MetaStatus) Group {
	view, term := Group{Group: group}, uint64(0)
	for _, server := range servers {
		for _, status := range server.GetGroups() {
			if status.Group == group && status.Leader == server.Server && status.Term >= term {
				view.Leader, view.Voters, term = server.Server, status.Voters, status.Term
			}
		}
	}
	return view
}

func (r *Report) judgeBlocks(f Facts) {
	active := 0
	for _, a := range f.Answers {
		if a.Server.Role == "block" && a.Server.State == wire.Server_ACTIVE {
			active++
		}
	}
	if r.Counts[BlockServersLacking] = (Figure{Exact: f.Map != nil}); f.Map != nil && active < copies {
		r.Counts[BlockServersLacking] = Exactly(uint64(copies - active))
		r.add(BlockServersLacking, "", "block servers that take new content: %d. A save needs two, and a block's copies need %d: add more", active, copies)
	}
	lost := sum(f, "block", func(a Answer) Figure {
		if a.Block.GetLostBlocks() > 0 && len(f.working(a.Block.GivenUp)) > 0 { // Those may have them.
			return Figure{}
		}
		return Figure{a.Block.GetLostBlocks(), a.Block != nil}
	})
	missing := sum(f, "block", func(a Answer) Figure { return Figure{a.Block.GetMissingCopies(), a.Block != nil} })
	if r.Counts[LostBlocks] = lost; lost.N > 0 {
		r.add(LostBlocks, "", "blocks with no good copy on any server that answers: %v", lost)
	}
	if r.Counts[MissingCopies] = missing; missing.N > 0 {
		message := fmt.Sprint("copies of blocks still to be restored: about ", missing.N)
		if cramped := sum(f, "block", func(a Answer) Figure { return Figure{N: a.Block.GetCopiesWithoutRoom()} }); cramped.N > 0 {
			message += fmt.Sprintf(". Repair makes only second copies, since about %d third ones do not fit outside the servers' reserves: add room, or bring servers back", cramped.N)
		}
		r.add(MissingCopies, "", "%s", message)
	}
}
