package evidence

import (
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/tree"
)

// product is the last content that was made from a held file at a path, and that only its being ignored keeps from being held.
// Its entry says so too, but that goes with the index.
type product struct {
	Product seen.Sum
	Path    uint64
}

// NoteProduct stores one.
func (l *Ledger) NoteProduct(path uint64, content seen.Sum) {
	l.put(productRows, path, product{content, path})
	l.renewSpare()
}

// IsProduct is for a file that a rebuild has found, wherever that is.
func (l *Ledger) IsProduct(content seen.Sum) bool { return l.products[content] }

// loadProducts drops them once every unfinished file has been vouched for.
func (l *Ledger) loadProducts(indexIsInDoubt bool) {
	if l.IsEmpty() {
		tree.DeleteAll(l.cfg.Index, l.cfg.Table.Key(productRows))
	} else if indexIsInDoubt {
		l.products = map[seen.Sum]bool{}
		for _, p := range rows[product](l, productRows) {
			l.products[p.Product] = true
		}
	}
}
