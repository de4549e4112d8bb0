package quarantine

// KeepLink adds a symbolic link. It is durable on return.
func (s *Store) KeepLink(filePath, reason, target string) (Item, error) {
	return s.add(filePath, reason, func(kept string) error { return s.disk.Symlink(target, kept) })
}

// Link adds a second name for a file in the state directory, which takes no room. Nothing may write to that again.
func (s *Store) Link(filePath, reason, source string) (Item, error) {
	return s.add(filePath, reason, func(kept string) error { return s.disk.Link(source, kept) })
}
