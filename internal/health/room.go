package health

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"vouch/internal/blocks/placement"
	"vouch/internal/usage"
	"vouch/internal/wire"
)

// The kinds of problem with room.
const (
	NearQuota      Kind = "near_quota_folders"
	OverQuota      Kind = "over_quota_folders"
	InReserve      Kind = "reserve_servers"
	StoppedFolders Kind = "stopped_folders" // By the reserve.
)

// ListedFolders is how many of the largest folders a report names, and how many with each problem.
const ListedFolders = 10

// Room is what the shards said of their folders.
type Room struct {
	Usage *wire.UsageReply  // Nil unless every shard said.
	Names map[uint64]string // Of the folders there, and of the first that block servers have stopped. A deleted one's is empty.
}

func (r Room) name(folder uint64) string {
	if name := r.Names[folder]; name != "" {
		return name
	}
	return fmt.Sprintf("id/%x", folder) // No name has a slash.
}

// takers lists the active block servers that answered, have room and are willing.
func takers(answers []Answer, willing func(*wire.BlockStatusReply) bool) (servers []*wire.Server) {
	for _, a := range answers {
		if a.Block != nil && !a.Block.Full && a.Server.State == wire.Server_ACTIVE && willing(a.Block) {
			servers = append(servers, a.Server)
		}
	}
	return servers
}

// Stopped lists the folders that some block server's reserve turns away, and which too few others take.
func Stopped(answers []Answer) (folders []uint64) {
	var cluster wire.ClusterMap
	for _, a := range answers {
		if cluster.Servers = append(cluster.Servers, a.Server); !a.Block.GetFull() && a.Server.State == wire.Server_ACTIVE {
			folders = append(folders, a.Block.GetStoppedFolders()...)
		}
	}
	slices.Sort(folders)
	layout := placement.New(&cluster)
	return slices.DeleteFunc(slices.Compact(folders), func(folder uint64) bool {
		return layout.Safe(takers(answers, func(status *wire.BlockStatusReply) bool { return !slices.Contains(status.StoppedFolders, folder) }))
	})
}

// Refused lists the folders that have a save which does not fit their quota.
func Refused(answers []Answer) (folders []uint64) {
	for _, a := range answers {
		folders = append(folders, a.Gateway.GetOverQuotaFolders()...)
	}
	slices.Sort(folders)
	return slices.Compact(folders)
}

func (r *Report) addFolder(kind Kind, room Room, folder uint64, what string) {
	r.Problems = append(r.Problems, Problem{Kind: kind, Folder: room.Names[folder], Message: fmt.Sprintf("%q %s", room.name(folder), what)})
}

func (r *Report) judgeRoom(f Facts) {
	r.Counts[InReserve] = sum(f, "block", func(a Answer) Figure {
		if !a.Block.GetInReserve() || a.Block.Full { // A full one is failing.
			return Figure{0, a.Block != nil}
		}
		r.add(InReserve, "", "%s is nearly full, with %s free, and rations what is left among folders", a.Server.Name, humanize.IBytes(a.Block.FreeBytes))
		return Exactly(1)
	})
	stopped := Stopped(f.Answers)
	r.Counts[StoppedFolders] = Figure{uint64(len(stopped)), r.Counts[InReserve].Exact}
	for _, folder := range stopped[:min(len(stopped), ListedFolders)] {
		r.addFolder(StoppedFolders, f.Room, folder, "has had its share of the last room, so its saves wait on their devices")
	}
	refused := Refused(f.Answers)
	r.Counts[OverQuota] = Figure{uint64(len(refused)), sum(f, "gateway", func(a Answer) Figure { return Figure{Exact: a.Gateway != nil} }).Exact}
	for _, folder := range refused[:min(len(refused), ListedFolders)] {
		r.addFolder(OverQuota, f.Room, folder, "has saves that do not fit its quota, and that wait on their devices")
	}

	reply := f.Room.Usage
	r.Counts[NearQuota], r.StoredBytes = Figure{}, Figure{}
	r.Folders = []usage.Folder{}
	if reply == nil {
		if r.Counts[StoppedGroups] == Exactly(0) {
			r.Doubts = append(r.Doubts, "some shards did not give their folders' usage, as before their servers are upgraded")
		}
		return
	}
	r.Counts[NearQuota], r.StoredBytes = Exactly(reply.NearQuota), Figure{reply.StoredBytes, !reply.Counting}
	named := uint64(0)
	for _, listed := range reply.Folders {
		folder := usage.Of(f.Room.name(listed.Folder), listed.Usage)
		if name, isKnown := f.Room.Names[listed.Folder]; isKnown && name == "" {
			if folder.NearQuota {
				named++
			}
		} else if r.Folders = append(r.Folders, folder); folder.NearQuota {
			named++
			r.addFolder(NearQuota, f.Room, listed.Folder, fmt.Sprintf("takes %s of its quota of %s, history included", humanize.IBytes(listed.Usage.Taken()), humanize.IBytes(folder.QuotaBytes)))
		}
	}
	if reply.NearQuota > named {
		r.add(NearQuota, "", "%d more folders are near their quotas", reply.NearQuota-named)
	}
}
