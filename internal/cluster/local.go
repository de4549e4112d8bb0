package cluster

import (
	"fmt"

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
