package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"vouch/test/independent/agent"
	"vouch/test/independent/record"
)

// plan makes a cluster and its layout. The hosts get, in order, meta1 to meta3,
// block1 to block4, gateway1, gateway2, the spare, the office, and then devices.
func plan(program, dir string, layout agent.Layout, hosts []string) error {
	servers := strings.Fields("meta1 meta2 meta3 block1 block2 block3 block4 gateway1 gateway2")
	if len(hosts) < len(servers)+6 {
		return fmt.Errorf("name %d hosts for servers, two more, and at least four for devices", len(servers))
	}
	if err := layout.Found(program, dir, servers, hosts); err != nil {
		return err
	}
	hosts = hosts[len(servers):]
	layout.Spare = agent.Node{Name: "spare", Host: hosts[0], Argv: []string{program}}
	layout.Office = agent.Node{Name: record.Office, Host: hosts[1], Argv: []string{program}, Mount: filepath.Join(dir, record.Office)}
	for i, host := range hosts[2:] {
		device := agent.NewDevice(program, fmt.Sprint("dev", i), layout.Data, dir)
		device.Host = host
		layout.Devices = append(layout.Devices, device)
	}
	encoded, err := json.MarshalIndent(layout, "", "  ")
	return errors.Join(err, os.WriteFile(filepath.Join(dir, "layout.json"), encoded, 0o644))
}
