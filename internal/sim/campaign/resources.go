package campaign

import (
	"bytes"
	"fmt"
	"os"
	"syscall"
	"time"

	"vouch/internal/sim/faultdisk"
)

// Faults in which the client lacks something of its own. The disk is sound, so nothing may be set aside or given up.

// descriptors is the client's limit, where one is in force.
const descriptors = 32

// runShort takes a resource away until heal. What needs less of it still works, as a disk does beside a bad sector.
func (r *round) runShort() (heal func()) {
	if r.random.IntN(3) == 0 {
		limit := 1 + r.random.IntN(8)
		r.tell("the client may have %d descriptors", limit)
		r.faults++
		r.medium.LimitDescriptors(limit)
		return r.medium.Heal
	}
	failure := faultdisk.Failure{Calls: faultdisk.Reads, Err: syscall.ENOMEM, Skip: r.random.IntN(4)}
	if failure.Under = []string{"store", "drafts", "index", "files"}[r.random.IntN(4)]; r.sometimes() {
		failure.Calls, failure.Err = faultdisk.Lookups|faultdisk.Creates, []syscall.Errno{syscall.EMFILE, syscall.ENFILE}[r.random.IntN(2)]
	}
	return r.fail(failure)
}

// shortOfResources strikes while saves wait to be sent, or as the client recovers them.
func (r *round) shortOfResources() error {
	r.client.connect(false)
	r.mustWork(r.anyFile(), allPatterns)
	if r.sometimes() {
		r.tell("stop")
		r.halt()
	}
	heal := r.runShort()
	defer heal()
	if r.resume() { // It may refuse to start.
		_, _ = r.read(r.anyFile())
		r.waitWhilePowered(time.Second, r.client.wait)
		r.waitWhilePowered(time.Second, r.client.scrub)
	}
	return nil
}

// shortOfResourcesAtWork may fail a program's calls, which spoils its save.
func (r *round) shortOfResourcesAtWork() error {
	r.check.fragile, r.mayQuarantine = true, true
	offline := r.maybeOffline()
	heal := r.runShort()
	if r.work(r.anyFile(), allPatterns) == nil && !offline {
		r.waitWhilePowered(time.Second, r.client.wait)
	}
	heal()
	return r.maybeCut()
}

// filesHeldOpen has programs hold more files than the client has descriptors. It must sync all the same.
func (r *round) filesHeldOpen() error {
	name := r.anyFile()
	var others []string
	for i := range descriptors + 2 {
		other, data := fmt.Sprintf("held%d", i), r.bytes(32)
		others, r.check.old[digestOf(data)] = append(others, other), true
		r.check.became(other, data, true)
		r.servers.save(peerName, other, data)
	}
	if err := r.catchUp(); err != nil {
		return err
	}
	r.faults++
	r.medium.LimitDescriptors(descriptors)
	heads := r.servers.files()
	for _, other := range others {
		f, err := r.client.open(r.processes.brief(), other, os.O_RDONLY)
		if err != nil {
			continue // Opens may fail.
		}
		defer f.release()
		data := make([]byte, 32)
		if _, err := f.read(data, 0); err == nil && !bytes.Equal(data, heads[other].data) {
			r.breach(WrongRead, "%s read as bytes that were never written there", other)
		}
	}
	r.peerSaves(name, r.sometimes())
	if err := r.catchUp(); err != nil {
		return err
	}
	if f, err := r.client.open(r.processes.brief(), name, os.O_RDONLY); err == nil { // Or the device would be stale.
		f.release()
	}
	r.mustWork(name, allPatterns)
	return r.catchUp()
}
