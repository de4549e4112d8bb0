package keeper

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"

	"vouch/internal/blocks/blockclient"
	"vouch/internal/wire"
)

const (
	// A block of aloneBytes has an object of its own, which is never rewritten. Smaller ones share.
	aloneBytes  = 1 << 20
	readsAtOnce = 4 // For each object.
	// mostUnanswered reads end a page's reading, since each may have taken long.
	mostUnanswered = 64
	emptiedAtOnce  = 16
)

// deal puts blocks into objects, keeping their order.
func deal(blocks *wire.VaultBlocks) (objects []*wire.VaultBlocks) {
	var shared *wire.VaultBlocks
	room := 0
	for key, length := range blocks.All() {
		into := shared
		if length >= aloneBytes || int(length) > room || shared == nil || shared.Len() == wire.MaxObjectRecords {
			into = &wire.VaultBlocks{}
			if objects = append(objects, into); length < aloneBytes {
				shared, room = into, wire.ObjectBytes
			}
		}
		if into.Add(key, length); into == shared {
			room -= int(length)
		}
	}
	return objects
}

func (k *Keeper) uploadPage(q *wire.VaultQuery) work {
	return func(ctx context.Context) (bool, error) {
		page, err := k.query(ctx, q)
		if err != nil || page.Pass.GetThrough() == 0 && page.Pass.GetWalked() == nil {
			return false, err
		} else if page.Dropped { // It may have such a block, which will never be uploaded.
			k.cut = nil
		}
		return k.upload(ctx, page, page.Pass, nil)
	}
}

// empty uploads the live blocks of some leaving objects.
func (k *Keeper) empty(ctx context.Context) (bool, error) {
	page, err := k.query(ctx, &wire.VaultQuery{Kind: wire.VaultQuery_TO_EMPTY, Limit: emptiedAtOnce})
	if err != nil {
		return false, err
	}
	pass, keys, atHand := &wire.VaultPass{}, []byte(nil), blocksByKey{}
	opened, err := k.openAll(ctx, page.Objects, (*wire.VaultObject).GetCold)
	if err != nil {
		return false, err
	}
	for i, o := range opened {
		pass.Emptied, keys = append(pass.Emptied, page.Objects[i].Id), append(keys, wire.JoinKeys(o.keys)...)
		maps.Copy(atHand, o.blocks)
	}
	if page, err = k.query(ctx, &wire.VaultQuery{Kind: wire.VaultQuery_KEYS, Keys: keys}); err != nil {
		return false, err
	}
	return k.upload(ctx, page, pass, atHand)
}

// upload shelves what it has stored even if the rest fails, so that a store which often fails still fills.
// What is to be cold at once is read back first.
func (k *Keeper) upload(ctx context.Context, page *wire.VaultPage, pass *wire.VaultPass, atHand blocksByKey) (advanced bool, _ error) {
	objects, first := deal(page.Blocks), k.objects
	k.objects += uint64(len(objects))
	uploads, unread := make([]*wire.VaultUpload, len(objects)), make([]*wire.VaultBlocks, len(objects))
	var unanswered atomic.Int32
	failure := each(k.Slots, len(objects), func(i int) (err error) {
		var keys []wire.BlockKey
		var read []*wire.Block
		if keys, read, unread[i] = k.read(ctx, objects[i], atHand, &unanswered); len(keys) == 0 {
			return ctx.Err()
		}
		upload, err := k.Vault.PutBlocks(ctx, k.Shard, &wire.ObjectID{Term: k.term, Number: first + uint64(i)}, keys, read)
		if err == nil && page.Cold {
			err = k.Vault.Read(ctx, k.Shard, upload.Id, upload.Size, func(wire.BlockKey, []byte) {})
		}
		if err == nil {
			uploads[i] = upload
		}
		return err
	})
	command, records := &wire.VaultCommand{}, 0
	uploads = slices.DeleteFunc(uploads, func(u *wire.VaultUpload) bool { return u == nil })
	for _, upload := range uploads {
		if records += upload.Records.Len(); records > wire.MaxObjectRecords {
			if err := k.tell(ctx, command); err != nil {
				return false, err
			}
			command, records = &wire.VaultCommand{}, upload.Records.Len()
		}
		if command.Shelve = append(command.Shelve, upload); k.cut != nil {
			k.cut.Uploads = append(k.cut.Uploads, &wire.VaultObject{Id: upload.Id, Size: upload.Size})
			k.cut.shelved += upload.Records.Len()
		}
	}
	if failure == nil {
		command.Pass, pass.Unread = pass, &wire.VaultBlocks{}
		for _, some := range unread {
			for key, length := range some.All() {
				pass.Unread.Add(key, length)
			}
		}
		if k.cut != nil {
			k.cut.lacks += uint64(pass.Unread.Len())
		}
	} else if len(uploads) == 0 {
		return false, failure
	}
	return len(uploads) > 0 || len(objects) == 0, errors.Join(failure, k.tell(ctx, command))
}

func (k *Keeper) read(ctx context.Context, wanted *wire.VaultBlocks, atHand blocksByKey, unanswered *atomic.Int32) (keys []wire.BlockKey, read []*wire.Block, unread *wire.VaultBlocks) {
	var slots chan struct{}
	if k.Slots != nil {
		slots = make(chan struct{}, readsAtOnce)
	}
	found := make([]*wire.Block, wanted.Len())
	_ = each(slots, len(found), func(i int) error { // The rest are unread.
		if block, is := atHand[wanted.Key(i)]; is {
			found[i] = block.Encode()
			return nil
		} else if unanswered.Load() >= mostUnanswered {
			return blockclient.ErrUnavailable
		}
		switch block, err := k.Blocks.GetBlock(ctx, wanted.Key(i).Folder, wanted.Key(i).Hash); {
		case err == nil:
			if found[i] = block.Encode(); k.GiveWay != nil {
				k.GiveWay(ctx, len(found[i].Data))
			}
		case !errors.Is(err, blockclient.ErrNotFound):
			unanswered.Add(1)
		}
		return nil
	})
	unread = &wire.VaultBlocks{}
	for i, block := range found {
		if block == nil {
			unread.Add(wanted.Key(i), wanted.Lengths[i])
		} else {
			keys, read = append(keys, wanted.Key(i)), append(read, block)
		}
	}
	return keys, read, unread
}
