package process

import (
	"testing"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/require"
)

func TestAContainersFileIsFoundAmongTheClientsMounts(t *testing.T) {
	ours := []*mountinfo.Info{
		{ID: 1, Minor: 1, Root: "/", Mountpoint: "/"},
		{ID: 2, Minor: 2, Root: "/home", Mountpoint: "/srv"},
		{ID: 3, Minor: 3, Root: "/", Mountpoint: "/vouch", FSType: "fuse.vouch"},
	}
	for _, c := range []struct {
		mount      mountinfo.Info
		name, want string
	}{
		{*ours[0], "/a/db", "/a/db"},
		{*ours[2], "/vouch/db", ""},
		{mountinfo.Info{ID: 9, Minor: 1, Root: "/jail", Mountpoint: "/"}, "/a/db", "/jail/a/db"},
		{mountinfo.Info{ID: 9, Minor: 2, Root: "/home/ana", Mountpoint: "/data"}, "/data/db", "/srv/ana/db"},
		{mountinfo.Info{ID: 9, Minor: 2, Root: "/home/books", Mountpoint: "/db"}, "/db-journal", "/srv/books-journal"},
		{mountinfo.Info{ID: 9, Minor: 2, Root: "/other", Mountpoint: "/data"}, "/data/db", "ROOT/data/db"},
		{mountinfo.Info{ID: 9, Minor: 3, Root: "/", Mountpoint: "/data", FSType: "fuse.vouch"}, "/data/db", ""},
	} {
		require.Equal(t, c.want, ownPath(ours, []*mountinfo.Info{&c.mount}, c.mount.ID, c.name, "ROOT"), c.mount)
	}
}
