package bed

import (
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"vouch/internal/sim/report"
)

// These tests count, and bound only from the side that a busy machine cannot break.

func start(t *testing.T, roundTrip time.Duration, packetBytes int, machines ...Machine) *Bed {
	t.Helper()
	return startOn(t, Network{RoundTrip: roundTrip, PacketBytes: packetBytes}, machines...)
}

func startOn(t *testing.T, network Network, machines ...Machine) *Bed {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
	for i := range machines {
		machines[i].Address = netip.AddrFrom4([4]byte{198, 18, byte(i), 1})
	}
	b, err := New(machines, network)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, b.Close()) })
	require.NoError(t, b.Begin())
	return b
}

func end(t *testing.T, b *Bed) []report.Host {
	t.Helper()
	hosts, _, err := b.End()
	require.NoError(t, err)
	return hosts
}

// send carries bytes over a new TCP connection, and returns what the sender's kernel knows of it.
func send(t *testing.T, from, to *Host, bytes int) (info *unix.TCPInfo) {
	t.Helper()
	var listener net.Listener
	var sender *net.TCPConn
	require.NoError(t, to.Within(func() (err error) { listener, err = net.Listen("tcp", to.Address.String()+":0"); return err }))
	defer listener.Close()
	require.NoError(t, from.Within(func() (err error) { sender, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr)); return err }))
	defer sender.Close()
	receiver, err := listener.Accept()
	require.NoError(t, err)
	defer receiver.Close()
	go func() { _, _ = sender.Write(make([]byte, bytes)) }()
	_, err = io.CopyN(io.Discard, receiver, int64(bytes))
	require.NoError(t, err)
	raw, err := sender.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) }))
	require.NoError(t, err)
	return info
}

func TestTCPSeesTheRoundTripBetweenDevicesAndServersOnly(t *testing.T) {
	const roundTrip = 400 * time.Millisecond
	b := start(t, roundTrip, 1500, Machine{Name: "server"}, Machine{Name: "peer"}, Machine{Name: "device", Far: true})
	server, peer, device := b.Hosts[0], b.Hosts[1], b.Hosts[2]
	require.GreaterOrEqual(t, int64(send(t, device, server, 1).Min_rtt), roundTrip.Microseconds())
	require.GreaterOrEqual(t, int64(send(t, server, device, 1).Min_rtt), roundTrip.Microseconds())
	require.Less(t, int64(send(t, server, peer, 1<<20).Min_rtt), roundTrip.Microseconds(), "the quickest of hundreds of packets")
}

func TestPacketsAreTheStatedSize(t *testing.T) {
	const bytes, headers = 1 << 20, 40
	for _, size := range []int{1500, 60000} {
		b := start(t, 0, size, Machine{Name: "a"}, Machine{Name: "b"})
		info := send(t, b.Hosts[0], b.Hosts[1], bytes)
		require.EqualValues(t, size, info.Pmtu)
		hosts := end(t, b)
		require.LessOrEqual(t, hosts[1].In.LargestPacket, size)
		require.Greater(t, hosts[1].In.LargestPacket, size/3)
		require.Greater(t, hosts[1].In.Packets, int64(bytes/(size-headers)))
		require.Greater(t, hosts[1].In.Bytes, bytes+headers*hosts[1].In.Packets-1)
		require.Zero(t, hosts[1].In.Dropped)
	}
}

func TestACappedLinkCarriesItsRateAndDropsTheRest(t *testing.T) {
	l, began := &link{mbit: 12}, time.Now() // A packet takes 1 ms.
	var last time.Time
	for i := range 2000 { // Twice what it can carry, for a second.
		if crossed, taken := l.take(began.Add(time.Duration(i)*time.Millisecond/2), 1500); taken {
			last = crossed
		}
	}
	require.Equal(t, time.Second+buffer, last.Sub(began))
	require.Equal(t, report.Link{Packets: 1050, Bytes: 1050 * 1500, LargestPacket: 1500, Dropped: 950}, l.reset(0))
}

func TestACapHoldsInItsDirectionUntilItIsLifted(t *testing.T) {
	const mbit, bytes = 4, 1 << 18
	for name, machines := range map[string][]Machine{
		"in":  {{Name: "a"}, {Name: "b", MbitIn: mbit}},
		"out": {{Name: "a", MbitOut: mbit}, {Name: "b"}},
	} {
		t.Run(name, func(t *testing.T) {
			began := time.Now()
			b := start(t, 0, 1500, machines...)
			send(t, b.Hosts[0], b.Hosts[1], bytes)
			require.LessOrEqual(t, float64(bytes), time.Since(began).Seconds()*mbit*1e6/8, "no more arrived than the link can carry")

			flood := func(from, to *Host) (dropped int64) {
				const datagrams = 2000 // Four seconds of the link's time.
				require.NoError(t, from.Within(func() error {
					socket, err := net.ListenUDP("udp4", nil)
					for i := 0; i < datagrams && err == nil; i++ {
						_, err = socket.WriteToUDPAddrPort(make([]byte, 1000), netip.AddrPortFrom(to.Address, 9))
					}
					socket.Close()
					return err
				}))
				send(t, from, to, 1) // It follows the last datagram.
				hosts := end(t, b)
				return hosts[0].Out.Dropped + hosts[1].In.Dropped + hosts[0].In.Dropped + hosts[1].Out.Dropped
			}
			require.Positive(t, flood(b.Hosts[0], b.Hosts[1]))
			require.Zero(t, flood(b.Hosts[0], b.Hosts[1]), "End lifted it")
			require.NoError(t, b.Begin())
			require.Zero(t, flood(b.Hosts[1], b.Hosts[0]), "the other direction has no cap")
		})
	}
}

func TestASlowHostGetsNoMoreThanItsShare(t *testing.T) {
	const cores, work = 0.02, 0.1 // Seconds of processor time.
	began := time.Now()
	b := start(t, 0, 1500, Machine{Name: "slow", Cores: cores}, Machine{Name: "other"})
	command := slices.Concat(b.Hosts[0].Launcher(), []string{"sh", "-c", "while :; do :; done"})
	spinner := exec.CommandContext(t.Context(), command[0], command[1:]...)
	require.NoError(t, b.Hosts[0].Within(spinner.Start))
	process, err := procfs.NewProc(spinner.Process.Pid)
	require.NoError(t, err)
	for used := 0.0; used < work; time.Sleep(20 * time.Millisecond) {
		stat, err := process.Stat()
		require.NoError(t, err)
		used = stat.CPUTime()
	}
	elapsed, hosts := time.Since(began), end(t, b)
	require.NoError(t, spinner.Process.Kill())
	require.Error(t, spinner.Wait())
	// The kernel stops a process only at a tick, and takes the excess from later periods. Starting was not limited.
	const slack = 0.04
	require.LessOrEqual(t, work, cores*elapsed.Seconds()+slack)
	require.GreaterOrEqual(t, float64(hosts[0].Periods)*shortestQuota.Seconds(), work-slack)
	require.Positive(t, hosts[0].Throttled)
	require.Zero(t, hosts[1].Periods)
}

func TestClosingLeavesNoGroupAndNoCard(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
	b, err := New([]Machine{{Name: "slow", Address: netip.MustParseAddr("198.18.0.1"), Cores: 1}}, Network{PacketBytes: 1500})
	require.NoError(t, err)
	require.DirExists(t, b.Hosts[0].group.dir)
	_, err = net.InterfaceByName(cardName)
	require.Error(t, err, "the machine's own network is untouched")
	require.NoError(t, b.Close())
	require.NoDirExists(t, b.Hosts[0].group.dir)
	require.Error(t, b.Hosts[0].Within(func() error { return nil }))
}
