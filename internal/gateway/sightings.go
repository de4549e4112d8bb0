package gateway

import "vouch/internal/wire"

func (s *Server) sight(c *session) {
	hello := c.hello.Load()
	seen := &wire.Sighting{Device: c.device.peer.Name, Build: hello.GetBuild(), TellsHeld: hello.GetTellsHeld(), TimeNs: s.cfg.Clock().UnixNano(), Authority: c.authority.Load(), Address: c.place.Address()}
	s.sightings.Note(seen)
}

func (s *Server) sightAll() {
	for _, c := range s.roster.sessions() {
		s.sight(c)
	}
}
