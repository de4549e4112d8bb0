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

// CommandFormat is the format that a shard's next command would have.
func (s *Server) CommandFormat(shard uint32) uint32 { return s.commandFormat(shard) }
