package apps

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"vouch/internal/testbed"
)

var (
	seeds     = flag.Uint64("seeds", 3, "how many seeds each random test tries")
	firstSeed = flag.Uint64("first-seed", 1, "the first of those seeds")
)

func eachSeed(t *testing.T, test func(t *testing.T, seed uint64)) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { test(t, seed) })
	}
}

// TestMountBehavesLikeAPlainDirectory makes the same random calls in both, and
// compares every result and error code. The other device must then agree too.
func TestMountBehavesLikeAPlainDirectory(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		bed, a, _ := pair(t)
		plain, mounted := newCaller(t, t.TempDir(), seed), newCaller(t, a.Path("."), seed)
		var trace []string
		for range 6 {
			for range 600 {
				want, got := plain.step(), mounted.step()
				trace = append(trace, want)
				require.Equal(t, want, got, "call %d, after:\n%s", len(trace), strings.Join(trace[max(0, len(trace)-40):], "\n"))
			}
			plain.closeAll()
			mounted.closeAll()
			require.Equal(t, testbed.Tree(t, plain.root), testbed.Tree(t, mounted.root), "after %d calls", len(trace))
			require.Equal(t, testbed.Tree(t, plain.root), bed.RequireSame(), "after %d calls", len(trace))
		}
		requireUntroubled(t, bed)
	})
}

// caller makes system calls that depend on its seed alone.
type caller struct {
	*rand.Rand
	root  string
	dir   int
	files [4]int // Descriptors, or -1.
	call  string
}

func newCaller(t *testing.T, root string, seed uint64) *caller {
	t.Helper()
	dir, err := unix.Open(root, unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	c := &caller{Rand: rand.New(rand.NewPCG(seed, 0)), root: root, dir: dir, files: [4]int{-1, -1, -1, -1}}
	t.Cleanup(func() {
		c.closeAll()
		_ = unix.Close(dir)
	})
	return c
}

func (c *caller) closeAll() {
	for i, fd := range c.files {
		_ = unix.Close(fd)
		c.files[i] = -1
	}
}

// pick draws an argument and notes it in the trace.
func pick[T any](c *caller, choices ...T) T {
	choice := choices[c.IntN(len(choices))]
	c.call += fmt.Sprintf(" %.20v", fmt.Sprint(choice))
	return choice
}

func (c *caller) path() string {
	return pick(c, "a", "b", "c", "d", "e", "a", "b", "c", "d/a", "d/b", "d/e", "e/a", "e/d", "d/e/a", "a/b", strings.Repeat("n", 256))
}

func (c *caller) file() *int { return &c.files[pick(c, 0, 1, 2, 3)] }

// extent favours the edges of pages and blocks.
func (c *caller) extent() int64 {
	return pick[int64](c, 0, 0, 1, 100, 4095, 4096, 4097, 8192, 70000, c.Int64N(20000), c.Int64N(300000), 4<<20-c.Int64N(3))
}

func (c *caller) bytes() []byte {
	data := make([]byte, pick(c, 1, 10, 4096, 5000, c.IntN(200000)))
	_, _ = rand.NewChaCha8([32]byte{byte(c.Uint32())}).Read(data)
	return data
}

func (c *caller) step() string {
	c.call = ""
	name := pick(c, callNames...)
	result, err := calls[name](c)
	if errno, ok := errors.AsType[unix.Errno](err); ok {
		return c.call + " = " + unix.ErrnoName(errno)
	}
	return fmt.Sprint(c.call, " = ", result, err)
}

var callNames = slices.Concat(slices.Sorted(maps.Keys(calls)), slices.Repeat([]string{"open", "open", "write", "pwrite", "rename"}, 3))

var calls = map[string]func(*caller) (any, error){
	"open": func(c *caller) (any, error) {
		slot := c.file()
		_ = unix.Close(*slot)
		flags := pick(c, unix.O_RDONLY, unix.O_WRONLY, unix.O_RDWR, unix.O_RDWR) |
			pick(c, 0, unix.O_CREAT, unix.O_CREAT, unix.O_CREAT|unix.O_EXCL, unix.O_CREAT|unix.O_TRUNC, unix.O_CREAT|unix.O_APPEND, unix.O_TRUNC)
		var err error
		*slot, err = unix.Openat(c.dir, c.path(), flags|unix.O_CLOEXEC, 0o644)
		return nil, err
	},
	"close": func(c *caller) (any, error) {
		slot := c.file()
		defer func() { *slot = -1 }()
		return nil, unix.Close(*slot)
	},
	"write":  func(c *caller) (any, error) { return unix.Write(*c.file(), c.bytes()) },
	"pwrite": func(c *caller) (any, error) { return unix.Pwrite(*c.file(), c.bytes(), c.extent()) },
	"pread": func(c *caller) (any, error) {
		fd, data := *c.file(), make([]byte, c.extent())
		// Without its cached pages, the read has to reach the device.
		_ = unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED)
		n, err := unix.Pread(fd, data, c.extent())
		return fmt.Sprint(n, crc32.ChecksumIEEE(data)), err
	},
	"mmap": func(c *caller) (any, error) {
		fd, data, offset := *c.file(), c.bytes(), c.extent()
		var stat unix.Stat_t
		if err := unix.Fstat(fd, &stat); err != nil || stat.Mode&unix.S_IFMT != unix.S_IFREG || offset >= stat.Size {
			return nil, err
		}
		mapped, err := unix.Mmap(fd, 0, int(stat.Size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		if err != nil {
			return nil, err
		}
		copy(mapped[offset:], data)
		return crc32.ChecksumIEEE(mapped), unix.Munmap(mapped)
	},
	"ftruncate": func(c *caller) (any, error) { return nil, unix.Ftruncate(*c.file(), c.extent()) },
	"truncate":  func(c *caller) (any, error) { return nil, unix.Truncate(filepath.Join(c.root, c.path()), c.extent()) },
	"fallocate": func(c *caller) (any, error) {
		mode := pick[uint32](c, 0, unix.FALLOC_FL_KEEP_SIZE, unix.FALLOC_FL_KEEP_SIZE|unix.FALLOC_FL_PUNCH_HOLE)
		return nil, unix.Fallocate(*c.file(), mode, c.extent(), c.extent())
	},
	"fsync": func(c *caller) (any, error) { return nil, unix.Fsync(*c.file()) },
	"fstat": func(c *caller) (any, error) {
		var stat unix.Stat_t
		err := unix.Fstat(*c.file(), &stat)
		return describeStat(stat), err
	},
	"lstat": func(c *caller) (any, error) {
		var stat unix.Stat_t
		err := unix.Fstatat(c.dir, c.path(), &stat, unix.AT_SYMLINK_NOFOLLOW)
		return describeStat(stat), err
	},
	"cat": func(c *caller) (any, error) {
		file, err := os.Open(filepath.Join(c.root, c.path()))
		if err != nil {
			return nil, err
		}
		defer file.Close()
		hash := crc32.NewIEEE()
		_, err = io.Copy(hash, file)
		return hash.Sum32(), err
	},
	"list": func(c *caller) (any, error) {
		return os.ReadDir(filepath.Join(c.root, pick(c, ".", "d", "e", "d/e", "a")))
	},
	"rename": func(c *caller) (any, error) {
		return nil, unix.Renameat2(c.dir, c.path(), c.dir, c.path(), pick[uint](c, 0, 0, 0, unix.RENAME_NOREPLACE, unix.RENAME_EXCHANGE))
	},
	"mkdir":  func(c *caller) (any, error) { return nil, unix.Mkdirat(c.dir, pick(c, "d", "e", "d/e", "a"), 0o755) },
	"rmdir":  func(c *caller) (any, error) { return nil, unix.Unlinkat(c.dir, c.path(), unix.AT_REMOVEDIR) },
	"unlink": func(c *caller) (any, error) { return nil, unix.Unlinkat(c.dir, c.path(), 0) },
	"remove": func(c *caller) (any, error) { return nil, os.Remove(filepath.Join(c.root, c.path())) },
	"link":   func(c *caller) (any, error) { return nil, unix.Linkat(c.dir, c.path(), c.dir, c.path(), 0) },
	"symlink": func(c *caller) (any, error) {
		return nil, unix.Symlinkat(pick(c, "a", "d", "missing"), c.dir, pick(c, "c", "d/b"))
	},
	"readlink": func(c *caller) (any, error) { return os.Readlink(filepath.Join(c.root, c.path())) },
	"chmod": func(c *caller) (any, error) {
		return nil, unix.Fchmodat(c.dir, c.path(), pick[uint32](c, 0o700, 0o755, 0o750), 0)
	},
	"utimes": func(c *caller) (any, error) {
		path, at := c.path(), unix.NsecToTimespec(c.Int64N(2e18))
		var stat unix.Stat_t
		err := cmp.Or(unix.UtimesNanoAt(c.dir, path, []unix.Timespec{at, at}, 0), unix.Fstatat(c.dir, path, &stat, 0))
		return stat.Mtim == at, err
	},
	"setxattr": func(c *caller) (any, error) {
		return nil, unix.Setxattr(filepath.Join(c.root, c.path()), pick(c, "user.a", "user.b"),
			[]byte(pick(c, "", "one", "two")), pick(c, 0, 0, unix.XATTR_CREATE, unix.XATTR_REPLACE))
	},
	"getxattr": func(c *caller) (any, error) {
		value := make([]byte, pick(c, 0, 1, 8))
		n, err := unix.Getxattr(filepath.Join(c.root, c.path()), pick(c, "user.a", "user.b"), value)
		return fmt.Sprintf("%d %q", n, value), err
	},
	"removexattr": func(c *caller) (any, error) {
		return nil, unix.Removexattr(filepath.Join(c.root, c.path()), pick(c, "user.a", "user.b"))
	},
}

// describeStat leaves out what file systems disagree on: a directory's size and links.
func describeStat(stat unix.Stat_t) string {
	if stat.Mode&unix.S_IFMT == unix.S_IFDIR {
		return fmt.Sprintf("mode %o", stat.Mode)
	}
	return fmt.Sprintf("mode %o, %d bytes, %d links", stat.Mode, stat.Size, stat.Nlink)
}
