// Package cluster is the administrator's side of a cluster: it makes each
// server's settings and identity, and changes who may use what.
package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"vouch/internal/config"
	"vouch/internal/health"
	"vouch/internal/identity"
	"vouch/internal/meta/control"
	"vouch/internal/node"
	"vouch/internal/wire"
)

// AdminName names the first administrator, and the directory of their credentials.
const AdminName = "admin"

// Plan describes a new cluster.
type Plan struct {
	Shards  int          `toml:"shards"` // Fixed for the cluster's life.
	Servers []ServerPlan `toml:"servers"`
}

// ServerPlan describes one server. Name, Role and Address are required.
type ServerPlan struct {
	Name    string        `toml:"name"`
	Role    identity.Role `toml:"role"`
	Address string        `toml:"address"`        // What everyone else dials.
	Zone    string        `toml:"zone"`           // Servers that fail together share one. By default, its host's.
	Site    string        `toml:"site,omitempty"` // The office that a cache serves.
	Listen  string        `toml:"listen"`         // By default, Address's port on every interface.
	HTTP    string        `toml:"http"`           // By default, the next port on loopback.
	Data    string        `toml:"data"`           // By default, "data" beside the settings.
}

// Create writes dir/admin, and a directory for each server, to be copied to
// its machine. The cluster forms when its metadata servers first start.
func Create(dir string, plan Plan) error {
	founding, err := plan.founding(dir)
	if err != nil {
		return err
	}
	authority, err := identity.NewAuthority(time.Now())
	if err != nil {
		return err
	}
	return plan.write(dir, founding, authority)
}

// founding checks a plan, and that it would replace nothing in dir.
func (p Plan) founding(dir string) (*wire.ClusterMap, error) {
	for _, server := range p.Servers {
		if err := server.check(filepath.Join(dir, server.Name)); err != nil {
			return nil, err
		}
	}
	founding, err := p.clusterMap()
	return founding, cmp.Or(err, checkVacant(filepath.Join(dir, AdminName)))
}

func (p Plan) clusterMap() (*wire.ClusterMap, error) {
	var servers []*wire.Server
	for _, server := range p.Servers {
		servers = append(servers, server.entry())
	}
	for _, server := range servers {
		server.Zone = zoneAmong(servers, server)
	}
	return control.Found(servers, cmp.Or(p.Shards, control.DefaultShards))
}

// Warnings says why the planned cluster would not outlast the loss of a zone.
func (p Plan) Warnings() []string {
	m, _ := p.clusterMap() // Create reports a bad plan.
	return health.ZoneWarnings(m)
}

// write gives everyone a key, which it lists in founding, and a directory.
func (p Plan) write(dir string, founding *wire.ClusterMap, authority *identity.Authority) error {
	admin, err := authority.Issue(identity.Admin, AdminName, time.Now())
	if err != nil {
		return err
	}
	founding.Trust = &wire.Trust{Closed: true, Admins: []*wire.Administrator{{Name: AdminName, PublicKey: admin.Peer().Key, AddedNs: time.Now().UnixNano()}}}
	if authority.Number() > 1 {
		founding.Trust.Authorities, founding.Trust.Admins[0].Authority = authority.Certificates(), uint32(authority.Number())
	}
	keys := make([]*identity.Credentials, len(p.Servers))
	for i, server := range p.Servers {
		if keys[i], err = authority.Issue(server.Role, server.Name, time.Now()); err != nil {
			return err
		}
		entry := founding.Server(server.Name)
		entry.PublicKey, entry.AddedBy = keys[i].Peer().Key, AdminName
	}
	seeds := founding.Addresses(identity.Meta)
	for i, server := range p.Servers {
		home := filepath.Join(dir, server.Name)
		err := errors.Join(server.write(home, authority, seeds), keys[i].Save(home))
		if server.Role == identity.Meta {
			err = errors.Join(err, node.SaveFounding(home, founding))
		}
		if founding.Restore != nil { // The authority has signed for others, who are to be refused from the start.
			err = errors.Join(err, keys[i].SaveServers(home, founding.ServerList()))
		}
		if err != nil {
			return err
		}
	}
	if err := saveSeeds(filepath.Join(dir, AdminName), seeds); err != nil {
		return err
	}
	return admin.Save(filepath.Join(dir, AdminName))
}

func (s ServerPlan) check(home string) error {
	var wrong error
	switch {
	case s.Name == AdminName:
		wrong = errors.New("that name belongs to the administrator's directory")
	case !s.Role.IsServer():
		wrong = fmt.Errorf("role = %q must be meta, block, gateway or cache", s.Role)
	case (s.Role == identity.Cache) != (s.Site != ""):
		wrong = errors.New("a cache needs a site, and no other server has one")
	default:
		wrong = cmp.Or(identity.CheckName(s.Name), config.CheckAddress("address", s.Address),
			config.CheckAddress("listen", s.settings(nil).Listen), config.CheckAddress("http", s.settings(nil).HTTP),
			config.CheckDirectory("data", s.Data), checkVacant(home))
	}
	if wrong != nil {
		return fmt.Errorf("server %q: %w", s.Name, wrong)
	}
	return nil
}

// checkVacant keeps a repeated command from replacing keys that are in use.
func checkVacant(dir string) error {
	if _, err := os.Lstat(filepath.Join(dir, identity.CredentialsFile)); err == nil {
		return fmt.Errorf("%s already holds an identity", dir)
	}
	return nil
}

func (s ServerPlan) entry() *wire.Server {
	return &wire.Server{Name: s.Name, Role: string(s.Role), Address: s.Address, Zone: s.Zone, Site: s.Site}
}

// zoneAmong returns the zone that a server names, or else that of its host. A trial on one loopback address has none.
func zoneAmong(all []*wire.Server, server *wire.Server) string {
	if server.ZoneKey() != "" || wire.IsTrial(append(slices.Clip(all), server)) {
		return server.Zone
	}
	for _, other := range all {
		if other.Host() == server.Host() && other.ZoneKey() != "" {
			return other.Zone
		}
	}
	return server.Host()
}

func (s ServerPlan) settings(seeds []string) node.Settings {
	_, port, _ := net.SplitHostPort(s.Address) // check reports a bad address.
	number, _ := strconv.Atoi(port)
	return node.Settings{
		Listen: cmp.Or(s.Listen, ":"+port),
		HTTP:   cmp.Or(s.HTTP, "127.0.0.1:"+strconv.Itoa(number+1)),
		Data:   cmp.Or(s.Data, "data"),
		Meta:   seeds,
	}
}

// write makes all of a server's directory but its identity. authority may be nil.
func (s ServerPlan) write(home string, authority *identity.Authority, seeds []string) error {
	if s.Role == identity.Meta && authority != nil {
		if err := authority.Save(home); err != nil {
			return err
		}
	}
	return s.settings(seeds).Save(home)
}
