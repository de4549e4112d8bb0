package process

import (
	"testing"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/seen"
)

func TestOnlyADestinationInThisDevicesMountCounts(t *testing.T) {
	view := mountView{source: "/state", mounts: []*mountinfo.Info{
		{Source: "/dev/sda", Root: "/", Mountpoint: "/"},
		{Source: "/state", Root: "/", Mountpoint: "/vouch"},
		{Source: "/state", Root: "/archive/old", Mountpoint: "/data"},
		{Source: "tmpfs", Root: "/", Mountpoint: "/vouch/archive/cache"},
		{Source: "/another", Root: "/", Mountpoint: "/vouch2"},
	}}
	for name, want := range map[string]string{
		"/vouch": "/", "/vouch/archive": "/archive", "/data/d": "/archive/old/d",
		"/disk/archive": "", "/vouch2/archive": "", "/vouch/archive/cache/d": "", "archive": "", "": "",
	} {
		require.Equal(t, want, view.find(name), name)
	}
	for _, c := range []struct{ from, to, want string }{
		{"d", "../archive", "/archive"}, {"/disk/d", "/vouch/archive", "/archive"},
		{"d", "/disk/archive", ""}, {"d", "archive", ""}, {"/vouch/shared/d", "../archive", ""},
	} {
		require.Equal(t, c.want, view.hiddenDestination(seen.Operands{From: []string{c.from}, To: c.to}), c)
	}
}
