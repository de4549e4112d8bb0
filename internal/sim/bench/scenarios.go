package bench

import (
	"context"
	crand "crypto/rand"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// giveUp is when a save counts as never having arrived, which fails the run.
const giveUp = 5 * time.Minute

// Figure is one measurement.
type Figure struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
}

// Scenario is one kind of work. Options can replace its Devices and Size.
type Scenario struct {
	Name, About   string
	Devices, Size int
	needs         ability
	play          play
}

type play func(ctx context.Context, s *system, size int) ([]Figure, error)

// Scenarios lists every scenario.
var Scenarios = []Scenario{
	{"mixed", "2,000 saves at 100 a second, then 4,000 flat out; skewed files, sizes around a median", 4, 8 << 10, syncs, mixed},
	{"pair", "50 lone saves", 2, 16 << 10, syncs, loneSaves(50)},
	{"team", "100 lone saves", 20, 16 << 10, syncs, loneSaves(100)},
	{"large", "one new file, from its first write", 2, 1 << 30, syncs, largeFile},
	{"cold", "the first read of a file on demand", 2, 256 << 20, fetchesOnDemand, coldRead},
	{"edit", "five 4 KiB edits in place", 2, 1 << 30, syncs, smallEdits},
	{"many", "10,000 files in 100 directories, from the first write, read as they come", 2, 4 << 10, takesWrites, manyFiles(true)},
	{"batch", "the same, read only after the last write", 2, 4 << 10, takesWrites, manyFiles(false)},
	{"untar", "tar unpacks 10,000 files of text, of sizes around a median", 2, 2 << 10, takesWrites, untar},
	{"git", "a clone of 2,200 such files, then a build of 200 in C", 2, 2 << 10, stores, cloneAndBuild},
	{"prompt", "a picture whose program computes, a shorter one, and an empty file: medians of 10", 2, 16 << 10, syncs, promptSaves},
	{"idle", "wake-ups beside a sleeping script", 2, 0, syncs, idle},
}

func fresh(size int) []byte {
	content := make([]byte, size)
	crand.Read(content)
	return content
}

// write saves as an application does, in calls of at most 1 MiB. It returns when
// the close began, so that work done there counts.
func (s save) write(folder string) (closing time.Time, err error) {
	file, err := os.Create(filepath.Join(folder, s.name))
	for rest := s.content; err == nil && len(rest) > 0; rest = rest[min(len(rest), 1<<20):] {
		_, err = file.Write(rest[:min(len(rest), 1<<20)])
	}
	closing = time.Now()
	return closing, errors.Join(err, file.Close())
}

// deliver saves on one device, and returns the time from its close to the last arrival.
func (s *system) deliver(ctx context.Context, saved save, writer int) (time.Duration, error) {
	closing, err := saved.write(s.folders[writer])
	if err != nil {
		return 0, err
	}
	arrived, err := s.lastArrival(ctx, saved, writer)
	return arrived.Sub(closing), err
}

// loneSaves leaves each save an idle product. Syncthing rests for 250 ms after
// telling its peers of a change, even one that it only received.
func loneSaves(count int) play {
	return func(ctx context.Context, s *system, size int) ([]Figure, error) {
		var took latencies
		for i := range count {
			time.Sleep(300*time.Millisecond + rand.N(400*time.Millisecond))
			d, err := s.deliver(ctx, save{name: fmt.Sprint("save", i), content: fresh(size)}, 0)
			if err != nil {
				return nil, err
			}
			took.add(d)
		}
		return []Figure{{"p50_ms", took.percentile(50)}, {"p99_ms", took.percentile(99)}}, nil
	}
}

func largeFile(ctx context.Context, s *system, size int) ([]Figure, error) {
	saved := save{name: "large", content: fresh(size)}
	began := time.Now()
	if _, err := saved.write(s.folders[0]); err != nil {
		return nil, err
	}
	written := time.Since(began)
	arrived, err := s.lastArrival(ctx, saved, 0)
	return s.writeAndTotal(milliseconds(written), arrived.Sub(began)), err
}

func smallEdits(ctx context.Context, s *system, size int) ([]Figure, error) {
	saved := save{name: "edited", content: fresh(size)}
	if _, err := s.deliver(ctx, saved, 0); err != nil {
		return nil, err
	}
	var took latencies
	var most int64
	for range 5 {
		time.Sleep(2 * time.Second)
		edit := fresh(min(size, 4<<10))
		saved.changed = rand.N(size - len(edit) + 1)
		copy(saved.content[saved.changed:], edit)
		moved, err := s.busiestLink(func() error {
			file, err := os.OpenFile(filepath.Join(s.folders[0], saved.name), os.O_WRONLY, 0)
			if err == nil {
				_, err = file.WriteAt(edit, int64(saved.changed))
			}
			closing := time.Now()
			if err := errors.Join(err, file.Close()); err != nil {
				return err
			}
			arrived, err := s.lastArrival(ctx, saved, 0)
			took.add(arrived.Sub(closing))
			return err
		})
		if err != nil {
			return nil, err
		}
		most = max(most, moved)
	}
	return []Figure{{"p50_ms", took.percentile(50)}, {"max_ms", took.percentile(100)}, {"link_kib", float64(most) / 1024}}, nil
}

func manyFiles(readMeanwhile bool) play {
	return func(ctx context.Context, s *system, size int) ([]Figure, error) {
		saves := make([]save, 10000)
		for i := range saves {
			saves[i] = save{name: fmt.Sprintf("dir%d/file%d", i/100, i), content: fresh(size)}
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var arrived time.Time
		var readers errgroup.Group
		read := func() (err error) {
			arrived, err = allArrived(ctx, saves, s.folders[1:])
			return err
		}
		if readMeanwhile {
			readers.Go(read)
		}
		began := time.Now()
		if err := unpack(saves, s.folders[0]); err != nil {
			return nil, err
		}
		written := time.Since(began)
		if !readMeanwhile {
			readers.Go(read)
		}
		err := readers.Wait()
		return s.writeAndTotal(milliseconds(written), arrived.Sub(began)), err
	}
}

func unpack(saves []save, folder string) error {
	for i, saved := range saves {
		if i%100 == 0 {
			if err := os.Mkdir(filepath.Join(folder, filepath.Dir(saved.name)), 0o755); err != nil {
				return err
			}
		}
		if _, err := saved.write(folder); err != nil {
			return err
		}
	}
	return nil
}

// allArrived returns once every save has been read back in every folder. The
// reading counts, but is spread out so that it is not what gets measured.
func allArrived(ctx context.Context, saves []save, folders []string) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, giveUp)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(8)
	for _, saved := range saves {
		for _, folder := range folders {
			group.Go(func() error {
				_, err := saved.await(ctx, folder)
				return err
			})
		}
	}
	err := group.Wait()
	return time.Now(), err
}

// unevenSize draws from a log-normal curve: one save in a hundred is over 40 times the median.
func unevenSize(median int) int {
	return min(1+int(float64(median)*math.Exp(1.6*rand.NormFloat64())), 16<<20)
}

func mixed(ctx context.Context, s *system, median int) ([]Figure, error) {
	took, err := s.openLoop(ctx, 2000, 100, median)
	if err != nil {
		return nil, err
	}
	rate, err := s.flatOut(ctx, 4000, median)
	return []Figure{{"p50_ms", took.percentile(50)}, {"p99_ms", took.percentile(99)}, {"commits_per_s", rate}}, err
}

// openLoop starts saves at random moments, whether or not earlier ones have
// arrived. A file whose last save is still travelling is left alone, and a new
// one made, since a product may skip content that has been superseded.
func (s *system) openLoop(ctx context.Context, count int, perSecond float64, median int) (*latencies, error) {
	var took latencies
	var travelling sync.Map
	group, ctx := errgroup.WithContext(ctx)
	popular := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 1, 999)
	due := time.Now()
	for i := 0; i < count && ctx.Err() == nil; i++ {
		due = due.Add(time.Duration(rand.ExpFloat64() / perSecond * float64(time.Second)))
		file := int(popular.Uint64())
		saved := save{name: fmt.Sprint("doc", file), content: fresh(unevenSize(median))}
		time.Sleep(time.Until(due))
		if _, busy := travelling.LoadOrStore(saved.name, true); busy {
			saved.name = fmt.Sprint("new", i)
		}
		group.Go(func() error {
			defer travelling.Delete(saved.name)
			d, err := s.deliver(ctx, saved, file%len(s.folders))
			took.add(d)
			return err
		})
	}
	return &took, group.Wait()
}

// flatOut has every device save new files as fast as it can, and returns how
// many a second reached everyone.
func (s *system) flatOut(ctx context.Context, count, median int) (float64, error) {
	saves := make([]save, count)
	for i := range saves {
		saves[i] = save{name: fmt.Sprint("burst", i), content: fresh(unevenSize(median))}
	}
	began := time.Now()
	var writers errgroup.Group
	for device, folder := range s.folders {
		writers.Go(func() (err error) {
			for i := device; i < count && err == nil; i += len(s.folders) {
				_, err = saves[i].write(folder)
			}
			return err
		})
	}
	if err := writers.Wait(); err != nil {
		return 0, err
	}
	arrived, err := allArrived(ctx, saves, s.folders)
	return float64(count) / arrived.Sub(began).Seconds(), err
}

// writeAndTotal leaves out the total where there is no other device.
func (s *system) writeAndTotal(writeMs float64, total time.Duration) []Figure {
	return []Figure{{"write_ms", writeMs}, {"total_ms", milliseconds(total)}}[:min(2, len(s.folders))]
}
