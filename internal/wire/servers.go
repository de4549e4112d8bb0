package wire

import (
	"slices"

	"vouch/internal/identity"
)

// Addresses lists the active servers of one role.
func (m *ClusterMap) Addresses(role identity.Role) (addresses []string) {
	for _, server := range m.GetServers() {
		if server.Role == string(role) && server.State == Server_ACTIVE {
			addresses = append(addresses, server.Address)
		}
	}
	return addresses
}

// Server returns nil if the map has no server of that name.
func (m *ClusterMap) Server(name string) *Server {
	if i := slices.IndexFunc(m.GetServers(), func(s *Server) bool { return s.Name == name }); i >= 0 {
		return m.Servers[i]
	}
	return nil
}

// ForDevices returns all that devices are told of the map: its gateways, by name, place and key, and its authorities.
func (m *ClusterMap) ForDevices() *ClusterMap {
	listed := &ClusterMap{Version: m.GetVersion(), Trust: m.GetTrust().ForDevices()}
	for _, server := range m.GetServers() {
		if server.Role == string(identity.Gateway) {
			listed.Servers = append(listed.Servers, &Server{Name: server.Name, Role: server.Role, Address: server.Address, Zone: server.ZoneKey(), PublicKey: server.PublicKey, NextKey: server.NextKey})
		}
	}
	return listed
}

// ListSubject is what the signature of a SignedList is about.
const ListSubject = "gateways 1"

// Map returns the list without checking its signature, or nil.
func (s *SignedList) Map() *ClusterMap {
	listed := &ClusterMap{}
	if s == nil || listed.UnmarshalVT(s.List) != nil {
		return nil
	}
	return listed
}

// ServerList returns whose certificates the map vouches for.
func (m *ClusterMap) ServerList() identity.ServerList {
	list := identity.ServerList{Version: m.GetVersion(), Trust: m.GetTrust().listed()}
	for _, server := range m.GetServers() {
		list.Servers = append(list.Servers, identity.ListedServer{
			Role: identity.Role(server.GetRole()), Name: server.GetName(), Key: server.GetPublicKey(), NextKey: server.GetNextKey(), Address: server.GetAddress(),
		})
	}
	return list
}

// KeysSoFar returns the keys of the cluster's servers, and of those that it lost before a restore.
func (m *ClusterMap) KeysSoFar() [][]byte {
	keys := slices.Clone(m.GetRestore().GetLostKeys())
	for _, server := range m.GetServers() {
		keys = append(keys, server.PublicKey)
	}
	return keys
}
