package folder

import (
	"vouch/internal/meta/catalog"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/history"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// Once a shard has a vault, commands of any format keep its catalog.

func (s shard) catalog() catalog.Catalog {
	return catalog.Catalog{Tx: s.tx, Blocks: blockTable{s.tx}, State: s.State.Vault}
}

// noteRetained gathers a command's new blocks, which are queued together.
func (r *Result) noteRetained(key wire.BlockKey, length uint64) {
	if r.State.Vault.Attached() {
		r.retained.Add(key, uint32(length))
	}
}

func (s shard) changeVault(command *wire.VaultCommand, timeNs int64) {
	if s.format < formats.Vault {
		return
	}
	if v := (view{s.tx, command.EraseAgain}); v.id != 0 {
		if w := (&writer{view: v, tx: s.tx, folder: v.state()}); w.folder.Usage.GetPurges() > 0 {
			w.eraseAgain()
		}
		return
	}
	c := s.catalog()
	s.More = c.Apply(command, timeNs)
	s.State.Vault = c.State
}

// QueryVault leaves the page's time to the caller.
func QueryVault(r kv.Reader, q *wire.VaultQuery) (_ *wire.VaultPage, err error) {
	defer kv.Catch(&err)
	state := shardState(r)
	page := shard{Result: &Result{State: state}, tx: readOnly{r}}.catalog().Query(q)
	page.Epoch, page.RunningNs, page.Mark = state.Epoch, state.RunningNs, &wire.HistoryMark{Reign: state.Vault.GetReign()}
	page.Mark.Index, err = history.Last(r, page.Mark.Reign)
	return page, err
}

type readOnly struct{ kv.Reader }

func (readOnly) Set(key, _ []byte) { kv.Fail("a query has written %q", key) }
func (readOnly) Delete(key []byte) { kv.Fail("a query has deleted %q", key) }

// blockTable implements catalog.Blocks.
type blockTable struct{ tx kv.Tx }

func (b block) forCatalog() catalog.Block {
	return catalog.Block{Length: uint32(b.length), Location: b.location}
}

func (t blockTable) Get(keys []wire.BlockKey) []*catalog.Block {
	rows, blocks := make([]kv.Key, len(keys)), make([]*catalog.Block, len(keys))
	for i, key := range keys {
		rows[i] = key.Append(kv.Table(blockTag))
	}
	for i, value := range kv.GetAll(t.tx, rows) {
		if value != nil {
			b := decodeBlock(value).forCatalog()
			b.Row, blocks[i] = value, &b
		}
	}
	return blocks
}

func (t blockTable) Scan(after wire.BlockKey, visit func(wire.BlockKey, catalog.Block) bool) {
	kv.Scan(t.tx, kv.After(after.Append(kv.Table(blockTag))), kv.Table(blockTag).End(), func(key, value []byte) bool {
		return visit(wire.ReadKey(key[1:]), decodeBlock(value).forCatalog())
	})
}

func (t blockTable) Locate(key wire.BlockKey, was catalog.Block, location []byte) {
	b := decodeBlock(was.Row)
	b.location = location
	t.tx.Set(key.Append(kv.Table(blockTag)), b.encode())
}
