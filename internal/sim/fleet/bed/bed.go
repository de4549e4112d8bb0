// Package bed imitates separate machines on one. Each host is a network namespace
// whose one card is a tunnel to this process, which delays, paces, drops and counts
// its packets. The kernel's own TCP runs over that, and sees all of it.
//
// The namespaces have no name and no way out, and end with the last process in them.
package bed

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/sim/report"
)

// Network describes what lies between the hosts.
type Network struct {
	// RoundTrip is between a far machine and any that is not in its site.
	RoundTrip time.Duration
	// ZoneRoundTrip is between the other machines, if their zones differ.
	ZoneRoundTrip time.Duration
	// DistantRoundTrip is added between a distant machine and one that is not.
	DistantRoundTrip time.Duration
	PacketBytes      int
	Sites            []*Site
}

// Site is an office. Its machines share one link to all others.
type Site struct {
	Name    string
	Mbit    float64 // Each way. Zero is no cap.
	in, out link
}

// Cut makes the site's link lose every packet, or mends it.
func (s *Site) Cut(cut bool) {
	s.in.cut.Store(cut)
	s.out.cut.Store(cut)
}

// Machine describes a host. A limit of zero is none.
type Machine struct {
	Name            string // Those that share one are reported together.
	Address         netip.Addr
	Far             bool
	Distant         bool  // In another region than the rest.
	Site            *Site // Nil, or one of the network's.
	Zone            string
	MbitIn, MbitOut float64
	Cores           float64
}

// Bed is a running network of hosts.
type Bed struct {
	Network
	Hosts     []*Host
	byAddress map[netip.Addr]*Host
	carrying  sync.WaitGroup
}

// Host is a running machine.
type Host struct {
	Machine
	namespace, card *os.File
	group           *cgroup // Nil if its processor is not limited.
	in, out         link
}

// New makes the hosts, with their limits not yet in force. It needs root.
func New(machines []Machine, network Network) (*Bed, error) {
	b := &Bed{Network: network, byAddress: map[netip.Addr]*Host{}}
	for _, machine := range machines {
		h := &Host{Machine: machine}
		b.Hosts, b.byAddress[h.Address] = append(b.Hosts, h), h
		var err error
		if h.namespace, h.card, err = newNamespace(h.Address, b.PacketBytes); err == nil && h.Cores > 0 {
			h.group, err = newCgroup(h.Name)
		}
		if err != nil {
			return nil, errors.Join(fmt.Errorf("make the host %s, which needs root: %w", h.Name, err), b.Close())
		}
	}
	for _, h := range b.Hosts {
		b.carrying.Go(func() { b.forward(h) })
	}
	return b, nil
}

// Close removes the hosts. Their processes must have been told to end.
func (b *Bed) Close() error {
	defer b.carrying.Wait()
	var closing errgroup.Group
	closing.SetLimit(256) // The kernel sleeps for each card.
	for _, h := range b.Hosts {
		closing.Go(func() error {
			h.card.Close()
			h.namespace.Close()
			if h.group == nil {
				return nil
			}
			return h.group.remove()
		})
	}
	return closing.Wait()
}

// At returns the host that has an address.
func (b *Bed) At(address netip.Addr) *Host { return b.byAddress[address] }

// Within runs do on the host's network. Sockets and processes that it starts stay there.
func (h *Host) Within(do func() error) error { return within(h.namespace, do) }

// Entrance is the path of a file through which other processes reach a host's network. An empty one leaves them on their own.
type Entrance string

// Offer makes an entrance, which lasts as long as the bed.
func (h *Host) Offer(e Entrance) error {
	return os.Symlink(fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), h.namespace.Fd()), string(e))
}

// Within is as for a Host.
func (e Entrance) Within(do func() error) error {
	if e == "" {
		return do()
	}
	namespace, err := os.Open(string(e))
	if err != nil {
		return err
	}
	defer namespace.Close()
	return within(namespace, do)
}

// Launcher is a command that runs its arguments on the host's share of the processor.
func (h *Host) Launcher() []string {
	if h.group == nil {
		return nil
	}
	return h.group.launcher()
}

// Limit holds the host to a share of each limit that it has. Zero lifts them.
func (h *Host) Limit(share float64) error {
	h.in.limit(share * h.MbitIn)
	h.out.limit(share * h.MbitOut)
	if h.group == nil {
		return nil
	}
	return h.group.limit(share * h.Cores)
}

// Begin puts the limits in force, and starts counting from zero.
func (b *Bed) Begin() error {
	_, _, err := b.turn(1)
	return err
}

// End lifts the limits, and returns what each host and site did since Begin.
func (b *Bed) End() ([]report.Host, []report.Site, error) { return b.turn(0) }

// turn sets every limit to a share of itself, and returns the counts since the last turn.
func (b *Bed) turn(share float64) (hosts []report.Host, sites []report.Site, err error) {
	for _, s := range b.Sites {
		in, out := s.in.reset(share*s.Mbit), s.out.reset(share*s.Mbit)
		sites = append(sites, report.Site{Name: s.Name, BytesIn: in.Bytes, BytesOut: out.Bytes, Dropped: in.Dropped + out.Dropped})
	}
	var counted []report.Host // All links at one moment, since a control group can be slow to answer.
	for _, h := range b.Hosts {
		counted = append(counted, report.Host{Name: h.Name, Address: h.Address.String(), In: h.in.reset(0), Out: h.out.reset(0)})
	}
	for i, h := range b.Hosts {
		host := counted[i]
		if h.group != nil {
			var failure error
			host.Periods, host.Throttled, failure = h.group.periods()
			err = errors.Join(err, failure)
		}
		err = errors.Join(err, h.Limit(share))
		if at := slices.IndexFunc(hosts, func(other report.Host) bool { return other.Name == h.Name }); at >= 0 {
			hosts[at].In.Add(host.In)
			hosts[at].Out.Add(host.Out)
		} else {
			hosts = append(hosts, host)
		}
	}
	return hosts, sites, err
}
