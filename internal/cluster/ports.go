package cluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
)

// Ports come from below the range that the kernel gives to outgoing
// connections, in lanes. Listening on a lane's first port claims the rest, so
// another cluster cannot take the port of a server that is starting or down.
const (
	laneSize  = 20
	firstLane = 10000 / laneSize
	lastLane  = 32760 / laneSize
)

// claims keeps each claim open until this process ends.
var claims sync.Map

func loopback(port int) string { return fmt.Sprint("127.0.0.1:", port) }

func claim(lane int) bool {
	listener, err := net.Listen("tcp", loopback(lane*laneSize))
	if err == nil {
		claims.Store(lane, listener)
	}
	return err == nil
}

// FreeAddresses finds unused loopback ports, and keeps other Vouch processes
// from choosing them for as long as this one runs.
func FreeAddresses(count int) (addresses []string, _ error) {
	for _, offset := range rand.Perm(lastLane - firstLane) {
		lane := firstLane + offset
		if !claim(lane) {
			continue
		}
		for port := lane*laneSize + 1; port < (lane+1)*laneSize && len(addresses) < count; port++ {
			if listener, err := net.Listen("tcp", loopback(port)); err == nil {
				listener.Close()
				addresses = append(addresses, loopback(port))
			}
		}
		if len(addresses) == count {
			return addresses, nil
		}
	}
	return nil, errors.New("there are too few free ports on loopback")
}

// KeepAddress renews the claim on an address that an earlier process was given.
func KeepAddress(address string) {
	if parsed, err := netip.ParseAddrPort(address); err == nil {
		claim(int(parsed.Port()) / laneSize)
	}
}
