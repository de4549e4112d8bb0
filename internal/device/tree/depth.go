package tree

// Within reports whether e is a directory, or lies beneath it.
func Within(r Reader, e, directory File) bool {
	for ; e.Entry != nil; e = Parent(r, e) {
		if e.Key == directory.Key {
			return true
		}
	}
	return false
}

// Depth counts the names between the folder's root and e.
func Depth(r Reader, e File) (depth int) {
	for ; e.Entry != nil && !e.IsRoot(); e = Parent(r, e) {
		depth++
	}
	return depth
}
