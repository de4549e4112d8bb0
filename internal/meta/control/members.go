package control

import (
	"bytes"
	"hash/crc32"
	"slices"
	"sync"
	"sync/atomic"

	"vouch/internal/access"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// These bound the cost of reading a device's access.
const countedFolders, countedMembers = 256, 1000

// Census remembers folders' members until the next change, since each of them asks when a crowd connects. The zero value is ready.
type Census struct{ latest atomic.Pointer[edition] }

type edition struct {
	version uint64
	rolls   sync.Map // A *roll for each folder.
}

// roll is a folder's first countedMembers.
type roll struct {
	members uint32
	groups  []string
	seats   []seat // Of the devices that are members by name.
}

// seat knows a device by its name's checksum. Two that share one only share a home.
type seat struct{ device, position uint32 }

// Forget is for when the state may have been replaced by another with the same version.
func (c *Census) Forget() { c.latest.Store(nil) }

func (c *Census) at(version uint64) *edition {
	e := c.latest.Load()
	if e == nil || e.version != version {
		e = &edition{version: version}
		c.latest.Store(e)
	}
	return e
}

// survey sizes up the folders of one device.
type survey struct {
	kv.Reader
	*edition
	device  string
	groups  map[string]uint32 // The sizes of those met so far.
	circles []uint64
}

// surveyMembers takes a device's granteesOf. It returns what gateways need to deal each folder's members among its homes,
// and the folders and groups whose restrictions the device keeps: its own, and the groups that share its folders.
func (e *edition) surveyMembers(r kv.Reader, grantees []string, grants []*wire.Grant) (counts []*wire.MemberCount, circles []uint64) {
	s := &survey{Reader: r, edition: e, device: grantees[0], groups: map[string]uint32{}}
	for _, who := range grantees {
		if isGroup(who) {
			s.group(who)
		}
	}
	for i, grant := range grants {
		var members uint32
		if i < countedFolders {
			count := s.folder(grant.Folder.Id)
			members, count.Members = count.Members, min(count.Members, countedMembers)
			counts = append(counts, count)
		}
		s.mayKeep(grant.Folder.Id, members)
	}
	return counts, sortedSet(s.circles)
}

func (s *survey) mayKeep(circle uint64, members uint32) {
	if access.Keeps(s.device, members) {
		s.circles = append(s.circles, circle)
	}
}

func (s *survey) group(who string) uint32 {
	size, met := s.groups[who]
	if !met {
		group := loadParty(s, who)
		size = access.Devices(group.Users, group.Nodes)
		s.groups[who] = size
		s.mayKeep(group.Id, size)
	}
	return size
}

func (s *survey) folder(id uint64) *wire.MemberCount {
	kept, found := s.rolls.Load(id)
	if !found {
		kept = s.call(id)
		s.rolls.Store(id, kept)
	}
	r := kept.(*roll)
	for _, who := range r.groups {
		s.group(who)
	}
	count := &wire.MemberCount{Folder: id, Members: r.members, Position: crc32.ChecksumIEEE([]byte(s.device))}
	if i := slices.IndexFunc(r.seats, func(s seat) bool { return s.device == count.Position }); i >= 0 {
		count.Position = r.seats[i].position
	}
	return count
}

func (s *survey) call(id uint64) *roll {
	r, members := new(roll), membersKey(id)
	kv.Scan(s, members, members.End(), func(key, _ []byte) bool {
		switch who := key[len(members):]; {
		case bytes.HasPrefix(who, []byte("group:")):
			r.groups = append(r.groups, string(who))
			r.members += s.group(string(who))
		case bytes.HasPrefix(who, []byte("user:")):
			r.members += access.Devices(1, 0)
		default:
			r.seats = append(r.seats, seat{crc32.ChecksumIEEE(who), r.members})
			r.members++
		}
		return r.members < countedMembers
	})
	return r
}
