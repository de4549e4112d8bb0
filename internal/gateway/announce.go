package gateway

import (
	"vouch/internal/wire"
)

// announce tells every member of a block that a commit will probably name soon. It is only a hint.
func (s *Server) announce(incoming *wire.Incoming) {
	message := &wire.Relay{Folder: incoming.Folder, Incoming: incoming}
	for _, conn := range s.relay.listenersOf(message.Folder) {
		_ = wire.GatewayRelay.Send(conn, message)
	}
	s.relayed(message)
}

func (s *Server) relayed(message *wire.Relay) {
	if s.expect(message); message.Incoming == nil {
		return
	}
	frame, err := wire.DeviceIncoming.Encode(message.Incoming)
	for _, c := range s.members(message.Folder) {
		if err == nil && c.device.peer.Name != message.Incoming.Device && c.conn.Backlog() < slowBacklog {
			_ = c.conn.Send(frame)
		}
	}
}

// members lists the subscribers here that may read a folder.
func (s *Server) members(folder uint64) (sessions []*session) {
	sh := s.shardOf(folder)
	if sh == nil || s.roster.checkLease() != nil {
		return nil
	}
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if f := sh.feeds[folder]; f != nil {
		for _, sub := range f.subscribers {
			if sub.session.device.current().check(folder, wire.Permission_READ) == nil {
				sessions = append(sessions, sub.session)
			}
		}
	}
	return sessions
}
