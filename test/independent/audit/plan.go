package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"vouch/test/independent/agent"
	"vouch/test/independent/record"
)

// plan makes a cluster as docs/deploy.md describes. The hosts get, in order,
// meta1 to meta3, block1 to block4, gateway1, gateway2, the spare, the office, and then devices.
func plan(program, dir string, layout agent.Layout, hosts []string) error {
	servers := strings.Fields("meta1 meta2 meta3 block1 block2 block3 block4 gateway1 gateway2")
	if len(hosts) < len(servers)+6 {
		return fmt.Errorf("name %d hosts for servers, two more, and at least four for devices", len(servers))
	}
	cluster := filepath.Join(dir, "cluster")
	layout.Admin = filepath.Join(cluster, "admin")
	var toml strings.Builder
	for i, name := range servers {
		port := 7400 + 2*i
		server := agent.Node{
			Name: name, Host: hosts[i], Role: name[:len(name)-1], Dir: filepath.Join(layout.Data, name),
			Ready: fmt.Sprintf("http://%s:%d/ready", hosts[i], port+1),
			Argv:  []string{program, "server", "--config", filepath.Join(cluster, name, "server.toml")},
		}
		layout.Servers = append(layout.Servers, server)
		fmt.Fprintf(&toml, "[[servers]]\nname = %q\nrole = %q\naddress = '%s:%d'\nzone = %q\nhttp = '0.0.0.0:%d'\ndata = %q\n",
			name, server.Role, hosts[i], port, hosts[i], port+1, server.Dir)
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
	planFile := filepath.Join(dir, "plan.toml")
	if err := errors.Join(err, os.MkdirAll(dir, 0o755), os.WriteFile(planFile, []byte(toml.String()), 0o644),
		os.WriteFile(filepath.Join(dir, "layout.json"), encoded, 0o644)); err != nil {
		return err
	}
	cmd := exec.Command(program, "admin", "cluster", "init", planFile, cluster)
	cmd.Stderr = os.Stderr
	return cmd.Run()
}
