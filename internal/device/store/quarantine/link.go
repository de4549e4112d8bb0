package quarantine

import "path"

// KeepLink adds a symbolic link. It is durable on return.
func (s *Store) KeepLink(filePath, reason, target string) (Item, error) {
	return s.add(s.about(filePath, reason), s.disk.Rename, func(dir string) (string, error) {
		unfinished := path.Join(dir, unfinishedName)
		return unfinished, s.disk.Symlink(target, unfinished)
	})
}

// Link adds a second name for a file in the state directory, which takes no room. Nothing may write to that again.
func (s *Store) Link(filePath, reason, source string) (Item, error) {
	return s.add(s.about(filePath, reason), s.disk.Link, func(string) (string, error) { return source, nil })
}
