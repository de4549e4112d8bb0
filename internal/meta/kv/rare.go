package kv

// mostRare is how many keys a table may have and still count as rare.
const mostRare = 1 << 14

// rareTable knows which keys a table has, from the first question on.
type rareTable struct {
	read bool
	keys map[string]bool // Nil until it is read, and once it has had too many.
}

// lacks reports a key that is certainly absent.
func (t *rareTable) lacks(r Reader, key []byte) (absent bool, err error) {
	if !t.read {
		t.keys = map[string]bool{}
		err = r.Scan(Table(key[0]), Table(key[0]).End(), func(key, _ []byte) bool {
			t.note(key, true)
			return t.keys != nil
		})
		t.read = err == nil
	}
	return t.keys != nil && !t.keys[string(key)], err
}

func (t *rareTable) note(key []byte, present bool) {
	switch {
	case t.keys == nil:
	case !present:
		delete(t.keys, string(key))
	case len(t.keys) < mostRare:
		t.keys[string(key)] = true
	default:
		t.keys = nil
	}
}
