package content

import (
	"bytes"
	"cmp"
	"context"
	"os"

	"vouch/internal/device/store/record"
	"vouch/internal/disk"
)

// WriteAt records and stores all of p. It first verifies the rest of any page
// that it changes in part. After an error other than a lack of room the range may be unreadable.
//
// In the midst of a stream it may return once the bytes are in Config.Memory. A
// failure to store them then fails every later call, and Seal with ErrDamaged.
func (d *Draft) WriteAt(ctx context.Context, p []byte, offset int64) error {
	if d.writeBehind(p, offset) {
		return nil
	}
	if err := d.behind.catchUp(false); err != nil {
		return err
	}
	return d.writeNow(ctx, p, offset)
}

func (d *Draft) writeNow(ctx context.Context, p []byte, offset int64) error {
	end := offset + int64(len(p))
	return d.change(ctx, offset, end, func(ctx context.Context) error {
		sequential := offset == d.next || offset >= d.v.state.Current.Size
		if err := d.write(ctx, p, offset); err != nil {
			return err
		}
		if d.next = end; sequential {
			for block := int(offset / blockSize); blockStart(block+1) <= end; block++ {
				d.hashEarly(block)
			}
		}
		return nil
	})
}

func (d *Draft) write(ctx context.Context, p []byte, offset int64) error {
	for len(p) > 0 {
		n := min(len(p), int(blockSize-offset%blockSize))
		if err := d.padLastPage(ctx, pageFloor(offset)); err != nil {
			return err
		}
		if err := d.writeInBlock(ctx, p[:n], offset); err != nil {
			return err
		}
		p, offset = p[n:], offset+int64(n)
	}
	return nil
}

// padLastPage extends a short last page towards size, since a sum covers exactly its page's bytes.
func (d *Draft) padLastPage(ctx context.Context, size int64) error {
	old := d.v.state.Current.Size
	if padding := min(size, pageCeiling(old)) - old; padding > 0 {
		return d.writeInBlock(ctx, zeroPage[:padding], old)
	}
	return nil
}

func (d *Draft) writeInBlock(ctx context.Context, p []byte, offset int64) error {
	end := offset + int64(len(p))
	size := max(end, d.v.state.Current.Size)
	from, to := pageFloor(offset), min(pageCeiling(end), size)
	if from == offset && to == end {
		return d.store(p, record.SumPages(p), offset, size)
	}
	return despiteFlips(func() error { return d.storeBetween(ctx, from, to, p, offset, size) })
}

// storeBetween stores p with the bytes around it, which make up the pages from one offset to another.
func (d *Draft) storeBetween(ctx context.Context, from, to int64, p []byte, offset, size int64) error {
	pages, giveBack := d.v.store.borrow(int(to - from))
	defer giveBack()
	end, layout := offset+int64(len(p)), d.v.state.Current
	head, middle, tail := pages[:offset-from], pages[offset-from:end-from], pages[end-from:]
	clear(head)
	if _, err := d.read(ctx, head, from); err != nil {
		return err
	}
	if _, err := d.read(ctx, tail, end); err != nil {
		return err
	}
	copy(middle, p)
	sums := record.SumPages(pages)
	if !bytes.Equal(middle, p) {
		return d.v.flipped()
	}
	if err := cmp.Or(d.v.recheck(ctx, layout, head, from), d.v.recheck(ctx, layout, tail, end)); err != nil {
		return err
	}
	return d.store(pages, sums, offset, size)
}

// store writes whole pages of one block, the first of which holds the byte at changed. Those that
// take room go first, so that a full disk fails the write before it has spoiled a recorded page.
func (d *Draft) store(pages []byte, sums record.Sums, changed, size int64) error {
	start, count := pageFloor(changed), int(record.PageCount(int64(len(pages))))
	change := &record.Change{Size: size, Offset: changed, Pages: make([]byte, 0, 8*count)}
	var overwrites []run
	for first := 0; first < count; {
		place, last := d.placeFor(start/pageSize+int64(first), changed), first
		for ; last < count && d.placeFor(start/pageSize+int64(last), changed) == place; last++ {
			change.Pages = record.AppendPage(change.Pages, place.side, sums[last])
		}
		next := run{place.side, pages[first*pageSize : min(last*pageSize, len(pages))], start + int64(first)*pageSize}
		if first = last; place.overwrites {
			overwrites = append(overwrites, next)
		} else if err := d.writeRun(next); err != nil {
			return err
		}
	}
	for _, next := range overwrites {
		if err := d.writeRun(next); err != nil {
			return err
		}
	}
	return d.record(change, start+int64(len(pages)), len(overwrites) > 0)
}

// run is neighbouring pages that go to one side.
type run struct {
	side   record.Source
	pages  []byte
	offset int64
}

func (d *Draft) writeRun(r run) error {
	d.v.hasSide[r.side-record.SideA] = d.v.state.Overlay || r.side == record.SideB
	if _, err := d.v.side(r.side).open(os.O_CREATE); err != nil {
		return err
	}
	d.v.written[r.side-record.SideA] = true
	d.scattered = d.scattered || r.side == record.SideB
	return d.v.side(r.side).write(r.pages, r.offset)
}

type pagePlace struct {
	side       record.Source
	overwrites bool // The draft's only copy of some of its bytes is there.
}

func (d *Draft) placeFor(page, changed int64) pagePlace {
	side, layout := d.sideFor(page, changed), d.v.state.Current
	current, _ := layout.Page(page)
	return pagePlace{side, current == side && changed < layout.Size}
}

// sideFor picks where to write a page so that its synced bytes stay as they are.
func (d *Draft) sideFor(page, changed int64) record.Source {
	state := d.v.state
	synced, _ := state.Synced.Page(page)
	if synced < record.SideA {
		return record.SideA
	}
	if current, _ := state.Current.Page(page); current == synced && changed >= state.Synced.Size {
		return synced // An append.
	}
	return record.SideA + record.SideB - synced
}

// record logs a change to the bytes before end. One that has overwritten pages holds even if that fails, since their old sums are void.
func (d *Draft) record(change *record.Change, end int64, overwrote bool) error {
	d.forgetHashes(min(change.Offset, d.v.state.Current.Size), end) // Growth lengthens the last block.
	entry := &record.Entry{Change: change}
	err := d.v.log(entry)
	if err != nil && overwrote {
		d.v.store.journal.Insist(entry)
	}
	return err
}

// Truncate sets the length. Growth takes no space.
func (d *Draft) Truncate(ctx context.Context, size int64) error {
	if err := d.Stored(); err != nil {
		return err
	}
	return d.change(ctx, size, size, func(ctx context.Context) error { return d.truncate(ctx, size) })
}

func (d *Draft) truncate(ctx context.Context, size int64) error {
	old := d.v.state.Current.Size
	if size == old {
		return nil
	}
	d.scattered = true
	if size > old {
		if err := d.padLastPage(ctx, size); err != nil {
			return err
		}
		return d.record(&record.Change{Size: size, Offset: old}, old+1, false)
	}
	d.forgetHashes(size, old)
	err := d.shorten(ctx, size)
	if err == nil {
		d.scrap(func(body disk.File) error { return body.Truncate(size) })
	}
	return err
}

func (d *Draft) shorten(ctx context.Context, size int64) error {
	if size%pageSize == 0 {
		return d.record(&record.Change{Size: size, Offset: size}, size, false)
	}
	last, start := make([]byte, size%pageSize), pageFloor(size)
	return despiteFlips(func() error {
		if _, err := d.read(ctx, last, start); err != nil {
			return err
		}
		sums := record.SumPages(last)
		if err := d.v.recheck(ctx, d.v.state.Current, last, start); err != nil {
			return err
		}
		return d.store(last, sums, start, size)
	})
}

// PunchHole zeroes a range, keeping the length.
func (d *Draft) PunchHole(ctx context.Context, offset, length int64) error {
	if err := d.Stored(); err != nil {
		return err
	}
	return d.change(ctx, offset, offset+length, func(ctx context.Context) error {
		size := d.v.state.Current.Size
		end := min(offset+length, size)
		if offset >= end {
			return nil
		}
		from := min(pageCeiling(offset), end)
		to := max(pageFloor(end), from)
		if err := d.write(ctx, zeroPage[:from-offset], offset); err != nil {
			return err
		}
		if err := d.write(ctx, zeroPage[:end-to], to); err != nil || from == to {
			return err
		}
		d.scattered = true
		err := d.record(&record.Change{Size: size, Offset: from, Holes: (to - from) / pageSize}, to, false)
		if err == nil {
			d.scrap(func(body disk.File) error { return body.PunchHole(from, to-from) })
		}
		return err
	})
}
