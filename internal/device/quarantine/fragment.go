package quarantine

import "strings"

// OnlyChangedBlocks ends the reason of an item that has holes where its file was good.
const OnlyChangedBlocks = "; only the changed blocks are kept"

// IsFragment reports whether the item is not a whole file, and so must not replace one.
func (i Item) IsFragment() bool { return strings.HasSuffix(i.Reason, OnlyChangedBlocks) }

// Unsound ends the reason of an item in which some bytes are not those that were written.
const Unsound = "; some of its bytes are damaged"

// IsUnsound reports whether restoring the item would publish damage.
func (i Item) IsUnsound() bool { return strings.HasSuffix(i.Reason, Unsound) }
