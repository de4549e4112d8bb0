package bench

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"time"
)

// delay returns an address that leads to target, a round trip away for everyone
// but a Vouch server. Bandwidth is not limited.
func (s *system) delay(target string, roundTrip time.Duration) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	s.stops = append(s.stops, func() { listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go join(near, target, roundTrip)
		}
	}()
	return listener.Addr().String(), nil
}

func join(near net.Conn, target string, roundTrip time.Duration) {
	accepted := time.Now()
	far, err := net.Dial("tcp", target)
	if err != nil {
		near.Close()
		return
	}
	if dialledByServer(near) {
		roundTrip = 0
	}
	time.Sleep(roundTrip - time.Since(accepted)) // TCP's own handshake.
	go carry(near, far, roundTrip/2)
	carry(far, near, roundTrip/2)
}

func carry(from, to net.Conn, delay time.Duration) {
	type packet struct {
		data []byte
		due  time.Time
	}
	inFlight := make(chan packet, 4096)
	go func() {
		defer close(inFlight)
		buffer := make([]byte, 256<<10)
		for n, err := from.Read(buffer); err == nil; n, err = from.Read(buffer) {
			inFlight <- packet{bytes.Clone(buffer[:n]), time.Now().Add(delay)}
		}
	}()
	for p := range inFlight {
		time.Sleep(time.Until(p.due))
		if _, err := to.Write(p.data); err != nil {
			from.Close()
		}
	}
	to.Close()
}

// socket is one TCP socket as ss describes it.
type socket struct {
	pid   int
	bytes int64 // Sent and received.
}

var (
	socketPattern  = regexp.MustCompile(`(?m)^\S+\s+\d+\s+\d+\s+(\S+\s+\S+)\s.*?pid=(\d+)(.*)$`)
	counterPattern = regexp.MustCompile(`bytes_(?:sent|received):(\d+)`)
)

// sockets lists this machine's TCP connections by their two addresses.
func sockets(filter ...string) (map[string]socket, error) {
	listing, err := exec.Command("ss", append([]string{"-tinpHO"}, filter...)...).Output()
	if err != nil {
		return nil, fmt.Errorf("list sockets with ss, from iproute2: %w", err)
	}
	found := map[string]socket{}
	for _, line := range socketPattern.FindAllStringSubmatch(string(listing), -1) {
		var s socket
		s.pid, _ = strconv.Atoi(line[2]) // The patterns admit only digits.
		for _, counter := range counterPattern.FindAllStringSubmatch(line[3], -1) {
			n, _ := strconv.ParseInt(counter[1], 10, 64)
			s.bytes += n
		}
		found[spaces.ReplaceAllString(line[1], " ")] = s
	}
	return found, nil
}

var spaces = regexp.MustCompile(`\s+`)

func dialledByServer(conn net.Conn) bool {
	found, _ := sockets("src", conn.RemoteAddr().String()) // If in doubt, delay.
	for _, s := range found {
		if argv, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", s.pid)); bytes.Contains(argv, []byte("\x00server\x00")) {
			return true
		}
	}
	return false
}

// busiestLink runs work, and returns the most bytes that one device sent and received meanwhile.
func (s *system) busiestLink(work func() error) (int64, error) {
	before, err := sockets()
	if err != nil {
		return 0, err
	}
	if err := work(); err != nil {
		return 0, err
	}
	after, err := sockets()
	moved := make([]int64, len(s.pids))
	for addresses, socket := range after {
		if device := slices.Index(s.pids, socket.pid); device >= 0 {
			moved[device] += socket.bytes - before[addresses].bytes
		}
	}
	return slices.Max(moved), err
}
