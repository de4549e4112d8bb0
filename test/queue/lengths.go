package main

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

// lengthsFile has the seconds that long jobs took. It only orders the queue, so it may be out of date.
const lengthsFile = "test/queue/lengths.tsv"

const long = 25 * time.Second

func readLengths() (map[string]int, error) {
	table, err := os.ReadFile(lengthsFile)
	lengths := map[string]int{}
	for row := range strings.Lines(string(table)) {
		name, seconds, _ := strings.Cut(strings.TrimSpace(row), "\t")
		if lengths[name], err = strconv.Atoi(seconds); err != nil {
			return nil, fmt.Errorf("%s: %w", lengthsFile, err)
		}
	}
	return lengths, err
}

func writeLengths(results []result) error {
	var rows []string
	for _, r := range results {
		if r.wall >= long {
			rows = append(rows, fmt.Sprintf("%s\t%.0f\n", r.name, r.wall.Seconds()))
		}
	}
	slices.Sort(rows)
	return os.WriteFile(lengthsFile, []byte(strings.Join(rows, "")), 0o644)
}

// longestFirst leaves no long job for the end. It scatters the rest, since neighbours tend to be heavy together.
func longestFirst(jobs []job, lengths map[string]int) []job {
	scattered := func(j job) uint32 { return crc32.ChecksumIEEE([]byte(j.name)) }
	return slices.SortedFunc(slices.Values(jobs), func(a, b job) int {
		return cmp.Or(cmp.Compare(lengths[b.name], lengths[a.name]), cmp.Compare(scattered(a), scattered(b)))
	})
}
