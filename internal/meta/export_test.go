package meta

// StoredRunningNs is a shard's running clock as this replica last saw it move.
func (s *Server) StoredRunningNs(shard uint32) (ns int64, hosted bool) {
	m := s.shard(shard)
	if m == nil {
		return 0, false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.running.storedNs, true
}
