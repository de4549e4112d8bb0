package agent

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"vouch/test/independent/record"
)

// Interface is a lab machine's link to the others.
const Interface = "uplink"

func (a *agent) image() string { return a.layout.Data + ".memory/image" }

// makeDisk mounts a new image, ext4 or xfs. It is in memory, so that sixteen machines do not queue for one real disk.
func (a *agent) makeDisk() error {
	memory := a.layout.Data + ".memory"
	if err := errors.Join(os.MkdirAll(a.layout.Data, 0o755), os.MkdirAll(memory, 0o755), unix.Mount("tmpfs", memory, "tmpfs", 0, ""), freshMemory()); err != nil {
		return err
	}
	if a.hasXFS() {
		return errors.Join(system("mkfs.xfs", "-q", "-d", "file,size=8g,name="+a.image()), a.mountDisk())
	}
	return errors.Join(system("mkfs.ext4", "-q", "-m", "0", "-J", "size=16", "-E", "lazy_itable_init=1", a.image(), "8G"), a.mountDisk())
}

// freshMemory gives a lab machine an empty /dev/shm, as a boot does. The client keeps the tail of a large write there.
func freshMemory() error { return unix.Mount("tmpfs", "/dev/shm", "tmpfs", 0, "") }

// hasXFS is true of every third machine, and the seed says which.
func (a *agent) hasXFS() bool {
	return (a.Seed+uint64(slices.IndexFunc(a.layout.Nodes(), func(node Node) bool { return node.Name == a.node.Name })))%3 == 0
}

func (a *agent) mountDisk() error {
	if a.hasXFS() {
		return system("mount", "-o", "loop,discard", a.image(), a.layout.Data)
	}
	return system("mount", "-o", "loop,discard,noinit_itable", a.image(), a.layout.Data)
}

// stopDisk drops whatever the disk has not synced, and fails every call from then on.
func (a *agent) stopDisk() error {
	const shutdown, withoutFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, and XFS_IOC_GOINGDOWN
	dir, err := os.Open(a.layout.Data)
	if err != nil {
		return err
	}
	defer dir.Close()
	return unix.IoctlSetPointerInt(int(dir.Fd()), shutdown, withoutFlush)
}

func (a *agent) remount() error {
	if err := eventually(context.Background(), "the disk", func() error { return unix.Unmount(a.layout.Data, 0) }); err != nil {
		return err
	}
	return a.mountDisk()
}

// narrow holds what this machine sends to a trickle, behind a queue of up to half a second.
func (a *agent) narrow(ctx context.Context, dice *rand.Rand, lasts time.Duration) error {
	fault := a.fault(record.Narrow)
	fault.Detail = pick(dice, "500kbit", "4mbit", "20mbit")
	return a.during(fault, func() error {
		err := system("tc", "qdisc", "add", "dev", Interface, "root", "tbf", "rate", fault.Detail, "burst", "16k", "latency", "500ms")
		sleep(ctx, lasts)
		return errors.Join(err, system("tc", "qdisc", "del", "dev", Interface, "root"), a.awaitReady(ctx))
	})
}

// partition silently drops the packets between this machine and all others,
// one role or a random half, in one direction or both.
func (a *agent) partition(ctx context.Context, dice *rand.Rand, lasts time.Duration) error {
	direction, role := pick(dice, "to", "from", "to and from"), pick(dice, "meta", "block", "gateway", "gateway", "")
	spared := pick(dice,
		func(Node) bool { return false },
		func(node Node) bool { return node.Role != role },
		func(Node) bool { return dice.IntN(2) == 0 })
	peers := slices.DeleteFunc(a.layout.Nodes(), func(node Node) bool { return node.Name == a.node.Name || spared(node) })
	return a.cutLinks(ctx, direction, peers, lasts, func() {})
}

func (a *agent) cutLinks(ctx context.Context, direction string, peers []Node, lasts time.Duration, begun func()) error {
	fault := a.fault(record.Partition)
	fault.Detail = direction
	var cut, heal []string
	for _, peer := range peers {
		fault.Detail += " " + peer.Name
		if direction != "from" {
			cut = append(cut, fmt.Sprintf("neighbour replace %s dev %s lladdr 02:00:00:00:00:01 nud permanent", peer.Host, Interface))
			heal = append(heal, fmt.Sprintf("neighbour del %s dev %s", peer.Host, Interface))
		}
		if direction != "to" {
			cut = append(cut, "rule add pref 1 blackhole from "+peer.Host)
			heal = append(heal, "rule del pref 1 blackhole from "+peer.Host)
		}
	}
	ip := func(commands []string) (err error) {
		for _, command := range commands {
			err = errors.Join(err, system(strings.Fields("ip "+command)...))
		}
		return err
	}
	return a.during(fault, func() error {
		err := ip(cut)
		begun()
		sleep(ctx, lasts)
		return errors.Join(err, ip(heal), a.awaitReady(ctx))
	})
}
