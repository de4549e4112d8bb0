package story

import (
	"math/rand/v2"
	"os"
	"slices"
	"time"
)

// largeFile takes a file of 75 blocks through "What survives" and "The verdicts" in internal/device/store/README.md,
// and "Files on demand" in docs/using.md.
func largeFile(t *telling, ann, bob user) {
	const size, block = 300<<20 + 17, 4 << 20
	crash := func(kill func(), start func() error) {
		time.Sleep(rand.N(400 * time.Millisecond))
		kill()
		must(start())
	}
	ann.write("film", "trailer")
	t.sync(ann, bob)
	data := []byte(noise(size))
	first := brief(data)
	film := got(os.Create(ann.at("film")))
	got(film.Write(data))
	must(film.Sync())
	must(film.Close())
	crash(ann.Kill, ann.Start)
	crash(t.Servers["block2"].Kill, t.Servers["block2"].Start)
	t.sync(ann)
	crash(bob.Kill, bob.Start)
	t.claim("a download that was cut shows one whole save", true, slices.Contains([]string{"trailer", first}, bob.read("film")))
	t.sync(bob)
	t.claim("the save arrives", first, bob.read("film"))

	film = got(os.OpenFile(bob.at("film"), os.O_RDWR, 0))
	for _, at := range []int{block - 1, 64*block - 1, size - 3} {
		got(film.WriteAt([]byte("cut"), int64(at)))
		copy(data[at:], "cut")
	}
	must(film.Sync())
	must(film.Close())
	crash(bob.Kill, bob.Start)
	t.sync(bob, ann)
	second := brief(data)
	t.claim("so does an edit in place", second, ann.read("film"))

	ann.Stop()
	ann.spoil("film", string(data), 70*block+5)
	must(ann.Start())
	t.claim("rot far into it is never read", second, ann.read("film"))
	ann.vouch("evict", ann.at("film"))
	t.claim("it reads the same on demand", second, ann.read("film"))
	t.sync(ann, bob)
	log := bob.log("film")
	t.claim("each save is one revision", 3, len(log))
	t.claim("and the first is kept", first, brief([]byte(bob.vouch("cat", bob.at("film"), "--revision", log[1].Revision))))
}
