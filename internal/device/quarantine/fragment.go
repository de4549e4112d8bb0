package quarantine

import "strings"

// OnlyChangedBlocks ends the reason of an item that has holes where its file was good.
const OnlyChangedBlocks = "; only the changed blocks are kept"

// IsFragment reports whether the item is not a whole file, and so must not replace one.
func (i Item) IsFragment() bool { return strings.HasSuffix(i.Reason, OnlyChangedBlocks) }
