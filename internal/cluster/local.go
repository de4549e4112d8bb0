package cluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"

	"vouch/internal/identity"
)

// LocalPlan lays a cluster out on free loopback ports, with servers named
// meta1, block1, gateway1 and so on.
func LocalPlan(metas, blocks, gateways int) (Plan, error) {
	addresses, err := FreeAddresses(2 * (metas + blocks + gateways))
	if err != nil {
		return Plan{}, err
	}
	var plan Plan
	add := func(role identity.Role, count int) {
		for n := 1; n <= count; n++ {
			plan.Servers = append(plan.Servers, ServerPlan{
				Name: fmt.Sprint(role, n), Role: role, Address: addresses[0], Listen: addresses[0], HTTP: addresses[1],
			})
			addresses = addresses[2:]
		}
	}
	add(identity.Meta, metas)
	add(identity.Block, blocks)
	add(identity.Gateway, gateways)
	return plan, nil
}

// FreeAddresses finds unused loopback ports. They lie below the range that the
// kernel gives to outgoing connections, so a restarting server finds its own free.
func FreeAddresses(count int) (addresses []string, _ error) {
	const first, last = 10000, 32767
	for _, offset := range rand.Perm(last - first) {
		if listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", first+offset)); err == nil {
			defer listener.Close()
			if addresses = append(addresses, listener.Addr().String()); len(addresses) == count {
				return addresses, nil
			}
		}
	}
	return nil, errors.New("there are too few free ports on loopback")
}
