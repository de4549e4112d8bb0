package files_test

import (
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/faultdisk"
	"vouch/internal/testbed/known"
	"vouch/internal/wire"
)

// letThrough has so many of a member's fetches answered. The others wait until release is called.
func letThrough(m *member, blocks int32) (release func()) {
	var asked atomic.Int32
	released := make(chan struct{})
	m.beforeFetch = func(wire.Hash) {
		if asked.Add(1) > blocks {
			<-released
		}
	}
	return func() { close(released) }
}

func (m *member) partway() (names []string) {
	items, _ := m.fs.List("partway")
	for _, item := range items {
		names = append(names, item.Name)
	}
	return names
}

func TestADownloadGoesOnWithWhatItHad(t *testing.T) {
	const size = 6*wire.BlockSize + 5
	for name, interrupt := range map[string]func(*member){
		"an outage":   func(*member) {},
		"a restart":   func(m *member) { m.stop(); m.start() },
		"two of them": func(m *member) { m.stop(); m.start(); m.stop(); m.start() },
		"a crash":     func(m *member) { m.kill(); m.start() },
		"a power cut": func(m *member) { require.NoError(t, m.fs.SyncAll()); m.cutPower(faultdisk.LoseEverything); m.start() },
	} {
		for _, had := range []string{"", noise(2, 7*wire.BlockSize)} {
			t.Run(fmt.Sprint(name, len(had)), func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					writer, reader, text := s.join("writer"), s.join("reader"), had+noise(1, size)
					if had != "" {
						writer.write("film", had)
						settle(writer, reader)
					}
					reader.fetched.Store(0)
					release := letThrough(reader, 4)
					writer.write("film", text)
					writer.wait()
					time.Sleep(time.Second)
					reader.disconnect()
					release()
					time.Sleep(2 * time.Minute)
					interrupt(reader)
					reader.connect()
					settle(writer, reader)
					require.True(t, text == reader.read("film") && text == reader.readPlain("files/shared/film"))
					require.EqualValues(t, size, reader.fetched.Load())
					require.Empty(t, reader.partway())
				})
			})
		}
	}
}

func TestWhatADownloadLeftIsCheckedAndGoesWithItsFile(t *testing.T) {
	for name, then := range map[string]func(writer, reader *member) (text string){
		"replaced": func(writer, _ *member) string {
			text := noise(1, wire.BlockSize) + noise(3, 5*wire.BlockSize)
			writer.write("film", text)
			return text
		},
		"deleted": func(writer, _ *member) string { writer.remove("film"); return "" },
	} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(name, restarts), func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					writer, reader := s.join("writer"), s.join("reader")
					release := letThrough(reader, 4)
					writer.write("film", noise(1, 6*wire.BlockSize))
					writer.wait()
					time.Sleep(time.Second)
					reader.disconnect()
					release()
					if time.Sleep(time.Second); restarts {
						reader.stop()
						reader.start()
						require.Len(t, reader.partway(), 1)
					}
					text := then(writer, reader)
					writer.wait()
					reader.connect()
					settle(writer, reader)
					time.Sleep(time.Minute)
					if require.Empty(t, reader.partway()); text == "" {
						require.Empty(t, reader.bodies())
					} else {
						require.True(t, text == reader.readPlain("files/shared/film"))
						require.Len(t, reader.bodies(), 1)
					}
				})
			})
		}
	}
}

func TestADownloadThatNobodyWantsStops(t *testing.T) {
	const blocks = 24
	for name, end := range map[string]func(writer, reader *member){
		"a colleague deletes it":  func(writer, _ *member) { writer.remove("d/film") },
		"a colleague replaces it": func(writer, _ *member) { writer.write("d/film", "short") },
		"it is deleted here":      func(_, reader *member) { reader.remove("d/film") },
		"its directory is evicted": func(_, reader *member) {
			_, err := reader.Evict("shared/d", nil)
			require.NoError(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				writer, reader := s.join("writer"), s.join("reader")
				release := letThrough(reader, 1)
				writer.mkdir("d")
				writer.write("d/film", noise(1, blocks*wire.BlockSize))
				writer.wait()
				time.Sleep(time.Second)
				end(writer, reader)
				time.Sleep(5 * time.Second)
				release()
				settle(writer, reader)
				require.LessOrEqual(t, reader.fetched.Load(), int64(10*wire.BlockSize), "those that were on their way")
				require.Empty(t, reader.Status().Problems)
			})
		})
	}
}

func TestPinningAFileThatIsDeletedStops(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		writer, reader := s.join("writer"), s.join("reader")
		_, err := reader.Evict("shared", nil)
		require.NoError(t, err)
		writer.write("film", noise(1, 24*wire.BlockSize))
		settle(writer, reader)
		release := letThrough(reader, 1)
		go func() { _ = reader.Pin(t.Context(), "shared/film", nil) }()
		time.Sleep(time.Second)
		writer.remove("film")
		time.Sleep(5 * time.Second)
		release()
		settle(writer, reader)
		require.LessOrEqual(t, reader.fetched.Load(), int64(10*wire.BlockSize))
		require.Empty(t, reader.Status().Problems)
	})
}

func TestEditsThatComeDuringADownloadAreNotFetchedAgain(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		writer, reader, text := s.join("writer"), s.join("reader"), noise(1, 2*wire.BlockSize+100_000)
		release := letThrough(reader, 1)
		writer.write("take", text)
		writer.wait()
		size := len(text)
		for i := range 3 {
			time.Sleep(time.Second)
			writer.open("take", os.O_WRONLY|os.O_APPEND).write(noise(byte(i), 1000)).close()
			text += noise(byte(i), 1000)
			writer.wait()
		}
		time.Sleep(time.Second)
		release()
		settle(writer, reader)
		require.True(t, text == reader.read("take"))
		require.EqualValues(t, size, reader.fetched.Load())
	})
}

func TestEqualBlocksComeOnce(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		writer, reader, plate := s.join("writer"), s.join("reader"), noise(1, 3*wire.BlockSize)
		reader.disconnect()
		reader.beforeFetch = func(wire.Hash) { time.Sleep(time.Second) }
		for i := range 5 {
			writer.write(fmt.Sprint("shot", i), plate+plate+fmt.Sprint(i))
		}
		writer.wait()
		reader.connect()
		settle(writer, reader)
		require.EqualValues(t, len(plate)+5, reader.fetched.Load())
		require.True(t, plate+plate+"3" == reader.read("shot3"))
	})
}

func TestEqualSmallFilesTravelOnce(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		const files, size = 150, 4 << 10 // More than are fetched at once.
		writer, reader, away := s.join("writer"), s.join("reader"), s.join("away")
		away.disconnect()
		s.terse = true
		away.beforeFetch = func(wire.Hash) { time.Sleep(time.Second) }
		texts := noise(1, files*size)
		for set := range 3 {
			for i := range files {
				writer.write(fmt.Sprint(set, "-", i), texts[i*size:][:size])
			}
			writer.write(fmt.Sprint(set, "-twin"), texts[len(texts)-size:])
			settle(writer, reader)
		}
		away.connect()
		settle(writer, away)
		require.Less(t, writer.sent.Load(), int64(len(texts)*3/2)) // The ops take a quarter.
		require.EqualValues(t, len(texts), reader.fetched.Load())
		require.EqualValues(t, len(texts), away.fetched.Load())
		requireSame(writer, reader, away)
	})
}

func TestALaterCopyOfASmallFileDoesNotTravel(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		writer, text := s.join("writer"), noise(1, 100<<10)
		writer.write("original", text)
		writer.wait()
		time.Sleep(time.Hour)
		before := writer.sent.Load()
		writer.write("copy", text)
		writer.wait()
		var fault error
		if sent := writer.sent.Load() - before; sent > int64(len(text)) {
			fault = fmt.Errorf("it travelled again, in %d bytes", sent)
		}
		known.Fails(t, "travelled again", fault)
	})
}

func TestScatteredBytesGoUpWithoutTheirPages(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		const edits = 20
		writer := s.join("writer")
		writer.write("image", noise(1, 2<<20))
		writer.wait()
		before, image := writer.sent.Load(), writer.open("image", os.O_WRONLY)
		for i := range int64(edits) {
			image.offset = 777 + i*100_000
			image.write("edit")
		}
		image.close()
		writer.wait()
		var fault error
		if sent := writer.sent.Load() - before; sent > edits<<11 {
			fault = fmt.Errorf("each took its page, %d bytes in all", sent)
		}
		known.Fails(t, "took its page", fault)
	})
}
