package mount

import (
	"maps"
	"slices"
	"time"

	"vouch/internal/device/vfs"
)

// lockedDirectories have notices that wait in the kernel for a call, which may be waiting for the network.
// Each one's channel closes once the kernel has heard them.
type lockedDirectories map[vfs.Node]chan struct{}

// sendNames leaves a directory's notices behind if it stays locked, so that it holds up no other's.
func (v *invalidator) sendNames(send func([]byte), names []notice, locked lockedDirectories) {
	maps.DeleteFunc(locked, func(_ vfs.Node, heard chan struct{}) bool { return isClosed(heard) })
	for len(names) > 0 {
		directory, count := names[0].node, 1
		for count < len(names) && names[count].node == directory {
			count++
		}
		run, earlier, sent := names[:count], locked[directory], make(chan struct{})
		names = names[count:]
		patience := time.NewTimer(expectPatience)
		v.dropping.Go(func() {
			defer close(sent)
			if earlier != nil {
				<-earlier
			}
			for _, n := range run {
				send(n.encode())
				patience.Reset(expectPatience)
			}
		})
		if earlier == nil {
			select {
			case <-sent:
				continue
			case <-patience.C:
			}
		}
		locked[directory] = v.leaveBehind(send, run, sent)
	}
}

// leaveBehind drops the directory's listing last, since the call that locked it may have cached one.
func (v *invalidator) leaveBehind(send func([]byte), run []notice, sent chan struct{}) (heard chan struct{}) {
	for _, n := range run {
		v.noteWaiting(n, 1)
	}
	heard = make(chan struct{})
	v.dropping.Go(func() {
		defer close(heard)
		<-sent
		send(notice{node: run[0].node}.encode())
		for _, n := range run {
			v.noteWaiting(n, -1)
		}
	})
	return heard
}

// after runs then once the kernel has heard all that was left behind so far.
func (locked lockedDirectories) after(then func()) {
	if len(locked) == 0 {
		then()
		return
	}
	all := slices.Collect(maps.Values(locked))
	go func() {
		for _, heard := range all {
			<-heard
		}
		then()
	}()
}

func isClosed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
