package identity

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"fmt"
	"reflect"
	"slices"
	"sync"
)

// ServerList is who serves and administers the cluster, in one version of its map.
type ServerList struct {
	Version uint64         `json:"version"`
	Servers []ListedServer `json:"servers"`
	Only    Role           `json:"only,omitempty"`   // If set, it says nothing of other roles.
	Signed  bool           `json:"signed,omitempty"` // By the authority, so that no list which is not may follow it.
	Trust
}

// ListedServer has no key if it is from before keys were listed.
type ListedServer struct {
	Role    Role              `json:"role"`
	Name    string            `json:"name"`
	Key     ed25519.PublicKey `json:"key,omitempty"`
	NextKey ed25519.PublicKey `json:"next_key,omitempty"` // As good as Key, while the server changes over.
	Address string            `json:"address,omitempty"`
}

func (s ListedServer) has(key ed25519.PublicKey) bool {
	return len(key) != 0 && (s.Key.Equal(key) || s.NextKey.Equal(key))
}

// Removed reports whether the list proves peer to be a server or an administrator that was removed.
// It proves nothing about one that joined later, so an old list shuts out no newcomer.
func (l ServerList) Removed(peer Peer) bool {
	if peer.Role == Admin {
		return l.removedAdmin(peer)
	}
	return peer.Role.IsServer() && cmp.Or(l.Only, peer.Role) == peer.Role && l.Version > 0 && l.Version >= peer.Joined &&
		!slices.ContainsFunc(l.Servers, func(s ListedServer) bool {
			return s.Role == peer.Role && s.Name == peer.Name && (s.has(peer.Key) || len(s.Key) == 0 && peer.Joined == 0)
		})
}

// Removal is what a removed server is told, and passes on to the devices that try it.
type Removal struct {
	Gateways []string `json:"gateways,omitempty"` // Addresses to try instead.
}

// knownServers is what one holder knows of who serves the cluster.
type knownServers struct {
	unsaved chan struct{}

	mu       sync.Mutex
	list     ServerList
	gateways []string
	told     *Removal         // A peer has called the holder removed, since the list was last confirmed.
	watches  map[*func()]Peer // What to call when each is removed.
}

// ConfirmServers adopts a list that the cluster has just vouched for, even an
// earlier one, since a cluster can be restored. gateways are their addresses.
func (c *Credentials) ConfirmServers(list ServerList, gateways []string) {
	c.servers.mu.Lock()
	defer c.servers.mu.Unlock()
	c.servers.told = nil
	c.adopt(list, gateways)
}

// HearServers adopts a list of unknown age, if it is later than a confirmed one.
// After a rotation every key is listed, so no list can be wrong and none needs confirming.
func (c *Credentials) HearServers(list ServerList, gateways []string) {
	c.servers.mu.Lock()
	defer c.servers.mu.Unlock()
	if known := c.servers.list.Version; list.Version > known && (known > 0 || len(list.Authorities) > 0) {
		c.adopt(list, gateways)
	}
}

// adopt never goes back to before a rotation, whose old key may be in anyone's hands.
func (c *Credentials) adopt(list ServerList, gateways []string) {
	c.servers.gateways = gateways
	if !reflect.DeepEqual(list, c.servers.list) && c.learnAuthorities(list.Authorities) {
		c.servers.list = list
		c.changed()
	}
}

// learnAuthorities reports whether these are the holder's authorities, or follow from them.
func (c *Credentials) learnAuthorities(ders [][]byte) bool {
	h := *c.held.Load()
	known := len(h.authorities)
	if len(ders) == 0 {
		return known == 1
	}
	certs, err := x509.ParseCertificates(slices.Concat(ders...))
	if err == nil {
		h.authorities, err = h.authorities.extendTo(certs)
	}
	if err == nil && len(h.authorities) > known {
		c.held.Store(&h)
		signal(c.due)
	}
	return err == nil
}

// changed ends the connections of those who are now refused. A listed key keeps
// its connections through a rotation, since they rest on the key and not on the signature.
func (c *Credentials) changed() {
	for end, peer := range c.servers.watches {
		if c.servers.list.Standing(peer, c.NewestAuthority()) >= Unlisted {
			delete(c.servers.watches, end)
			go (*end)()
		}
	}
	signal(c.servers.unsaved)
}

// Known returns the holder's list. Do not modify it.
func (c *Credentials) Known() ServerList {
	c.servers.mu.Lock()
	defer c.servers.mu.Unlock()
	return c.servers.list
}

// Standing judges a peer by all that the holder knows.
func (c *Credentials) Standing(peer Peer) Standing {
	c.servers.mu.Lock()
	defer c.servers.mu.Unlock()
	return c.servers.list.Standing(peer, c.NewestAuthority())
}

// Removal returns nil unless peer, which may be the holder, is known to be removed.
func (c *Credentials) Removal(peer Peer) *Removal {
	c.servers.mu.Lock()
	defer c.servers.mu.Unlock()
	switch {
	case c.servers.told != nil && peer.Key.Equal(c.Peer().Key):
		return c.servers.told
	case c.servers.list.Removed(peer):
		return &Removal{Gateways: c.servers.gateways}
	}
	return nil
}

// NoteRemoval records that a metadata server has refused the holder as removed.
func (c *Credentials) NoteRemoval(removal *Removal) {
	c.servers.mu.Lock()
	defer c.servers.mu.Unlock()
	c.servers.told = removal
}

// AfterRemoval calls end, on a goroutine of its own, if peer is known to be removed or unlisted before ctx ends.
func (c *Credentials) AfterRemoval(ctx context.Context, peer Peer, end func()) {
	if !peer.Role.IsServer() && peer.Role != Admin {
		return
	}
	k := &c.servers
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.list.Standing(peer, c.NewestAuthority()) >= Unlisted {
		go end()
		return
	}
	k.watches[&end] = peer
	context.AfterFunc(ctx, func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		delete(k.watches, &end)
	})
}

// RemovedError says that a server or an administrator has been removed.
func RemovedError(peer Peer) error {
	if peer.Role == Admin {
		return fmt.Errorf("the administrator %s has been removed from the cluster", peer.Name)
	}
	return fmt.Errorf("the %s server %s has been removed from the cluster", peer.Role, peer.Name)
}
