// Package report turns the records of a run into a verdict and figures.
package report

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"

	"vouch/internal/collect"
	"vouch/internal/sim/check"
)

// Record is what one process of a run hands in.
type Record struct {
	Start   check.Time
	History *check.History
	Usage   []Usage
	Machine *Machine
	Pulses  []Pulse
	Traffic Traffic
	Hosts   []Host // Only in a bed's own record.
	Sites   []Site
	// Counters says how far the servers' own counters rose during the run.
	Counters         map[string]float64
	Rises            Rises
	Faults           int
	Collections      int
	RaisedThresholds int
	Blocks           *Blocks
	Crashes          []string
	Warnings         []string
	Tally            Tally
}

// Blocks is the state of the retained blocks after the run.
type Blocks struct {
	collect.Health
	// Read is false if there was only time to look each block up on two servers.
	Read bool `json:"every_copy_read"`
}

// Usage is what one server, load process or full device used. Memory is resident, but for full devices
// leaves out the program, which they all share.
type Usage struct {
	Role       string
	CPUSeconds float64
	EmptyBytes int64 // Before any device connected.
	PeakBytes  int64
	LastBytes  int64 // At the end of the run.
}

// Machine is how busy one machine was during the run, from 0 to 1.
type Machine struct {
	Host, Roles string
	Cores       int // Zero for a host of a bed, whose real machine the lead reports.
	Busy        float64
	Time        Time
	// Bytes and Packets went through its network card, both ways.
	Bytes, Packets uint64
}

// Write stores a record for ReadRecords.
func (r *Record) Write(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(r), file.Close())
}

// ReadRecords reads every record in a directory.
func ReadRecords(dir string) ([]*Record, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	if len(entries) == 0 {
		return nil, fmt.Errorf("%s holds no records: the run did not finish", dir)
	}
	records := make([]*Record, len(entries))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, entry := range entries {
		group.Go(func() error {
			file, err := os.Open(filepath.Join(dir, entry.Name()))
			if err != nil {
				return err
			}
			defer file.Close()
			if err := gob.NewDecoder(bufio.NewReader(file)).Decode(&records[i]); err != nil {
				return fmt.Errorf("%s: %w", file.Name(), err)
			}
			return nil
		})
	}
	return records, group.Wait()
}
