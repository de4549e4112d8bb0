package agent

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// Found makes a cluster under dir as docs/deploy.md describes, with each server on its host.
// A server's name is its role and a digit.
func (l *Layout) Found(program, dir string, servers, hosts []string) error {
	cluster, planFile := filepath.Join(dir, "cluster"), filepath.Join(dir, "plan.toml")
	l.Admin = filepath.Join(cluster, "admin")
	var toml strings.Builder
	for i, name := range servers {
		port := 7400 + 2*i
		server := Node{
			Name: name, Host: hosts[i], Role: name[:len(name)-1], Dir: filepath.Join(l.Data, name),
			Ready: fmt.Sprintf("http://%s:%d/ready", hosts[i], port+1),
			Argv:  []string{program, "server", "--config", filepath.Join(cluster, name, "server.toml")},
		}
		if len(l.Zones) > 0 {
			server.Zone = l.Zones[int(name[len(name)-1]-'1')%len(l.Zones)]
		}
		l.Servers = append(l.Servers, server)
		fmt.Fprintf(&toml, "[[servers]]\nname = %q\nrole = %q\naddress = '%s:%d'\nzone = %q\nhttp = '0.0.0.0:%d'\ndata = %q\n",
			name, server.Role, hosts[i], port, cmp.Or(server.Zone, hosts[i]), port+1, server.Dir)
	}
	return errors.Join(os.MkdirAll(dir, 0o755), os.WriteFile(planFile, []byte(toml.String()), 0o644),
		system(program, "admin", "cluster", "init", planFile, cluster))
}
