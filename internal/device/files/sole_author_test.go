package files_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/sim/faultdisk"
)

// soleAuthor is a device that alone saves a file, each time from what it has just read, while it loses parts of its state.
type soleAuthor struct {
	*member
	random  *rand.Rand
	baseOf  map[string]string
	backups map[string]*faultdisk.Snapshot
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (a *soleAuthor) pause() bool {
	pause := oneOf(a.random, 0, 0, 0, 0, time.Millisecond, 100*time.Millisecond, time.Second, 3*time.Second, 12*time.Second)
	if pause > 0 {
		a.t.Log("  pause", pause)
		time.Sleep(pause)
	}
	return true
}

func (a *soleAuthor) put(program *member, name string, flags int, text string) bool {
	f, err := program.tryOpen(name, flags)
	if err != nil {
		return false
	}
	if a.Write(a.t.Context(), f.process, f.handle, []byte(text), f.offset) != nil || a.random.IntN(2) == 0 && a.Sync(f.handle) != nil {
		f.die()
		return false
	}
	a.pause()
	f.close()
	return true
}

func (a *soleAuthor) save(program *member, base string) (text string, saved bool) {
	text = fmt.Sprintf("<%03d>", len(a.baseOf))
	spare, way := "doc.tmp"+text, oneOf(a.random, "overwrite", "rename", "rename", "exchange", "move away", "append")
	a.t.Log("saves", text, "by", way, "on", briefly(base))
	if text += filler()[:oneOf(a.random, 0, 9000)]; way == "append" {
		a.baseOf[base+text] = base
		return base + text, a.put(program, roomDoc, os.O_WRONLY|os.O_APPEND, text)
	}
	switch a.baseOf[text] = base; way {
	case "overwrite":
		return text, a.put(program, roomDoc, overwrite, text)
	case "rename":
		return text, a.put(program, spare, overwrite, text) && a.pause() && program.tryMove(spare, roomDoc, files.Replace)
	case "exchange":
		saved = a.put(program, spare, overwrite, text) && a.pause() && program.tryMove(spare, roomDoc, files.Exchange) && a.pause()
	default:
		spare = "doc.bak" + text[:5]
		saved = program.tryMove(roomDoc, spare, files.Replace) && a.put(program, roomDoc, overwrite, text)
	}
	_ = program.tryRemoveAll(spare)
	return text, saved
}

func (a *soleAuthor) edit() {
	program := a.program()
	defer program.exit()
	text, err := program.tryRead(roomDoc)
	for going := err == nil || errors.Is(err, os.ErrNotExist); going; going = going && a.random.IntN(3) == 0 {
		if a.pause(); a.random.IntN(8) == 0 {
			a.rot()
		}
		text, going = a.save(program, text)
	}
}

func (a *soleAuthor) rot() {
	_, err := a.disk.Damage(faultdisk.Damage{Rot: faultdisk.FlipByte, Name: "files/shared/" + roomDoc, Offset: 1, Cached: true})
	a.t.Log("rots:", err)
}

func (a *soleAuthor) restart() {
	fault := oneOf(a.random, "back up", "back up", "cut power", "lose index", "lose seen", "lose files", "lose drafts", "lose store", "lose files store index drafts",
		"restore index", "restore index drafts", "restore .")
	a.t.Log("restarts:", fault)
	if fault == "cut power" {
		a.cutPower(faultdisk.LoseSome)
	} else {
		a.kill()
	}
	synctest.Wait()
	verb, parts, _ := strings.Cut(fault, " ")
	if fault == "back up" {
		parts = ". index drafts"
	}
	for part := range strings.FieldsSeq(parts) {
		switch {
		case fault == "back up":
			a.backups[part], _ = a.disk.Snapshot(part) // Nil if an earlier fault took it.
		case verb == "lose":
			_ = a.disk.Destroy(part)
		case verb == "restore" && a.backups[part] != nil:
			require.NoError(a.t, a.disk.Restore(a.backups[part]))
		}
	}
	if a.start(); a.random.IntN(2) == 0 {
		a.t.Log("connects")
		a.connect()
	}
}

func TestRandomLossesOfStateMakeNoConflictCopyOfASoleAuthorsSave(t *testing.T) {
	eachOfSeeds(t, 40, func(t *testing.T, s *servers, random *rand.Rand) {
		a := &soleAuthor{s.join("a"), random, map[string]string{}, map[string]*faultdisk.Snapshot{}}
		a.write(roomDoc, "first")
		a.wait()
		a.stop()
		var messages atomic.Uint64
		a.delay = func() {
			time.Sleep(oneOf(rand.New(rand.NewPCG(s.seed, messages.Add(1))), 0, 0, 20*time.Millisecond, 300*time.Millisecond, 2*time.Second))
		}
		a.comeBack()
		for range 2 + random.IntN(12) {
			switch roll := random.IntN(10); {
			case roll < 5:
				a.edit()
			case roll < 8:
				a.restart()
			case a.online.Load():
				t.Log("disconnects")
				a.disconnect()
			default:
				t.Log("connects")
				a.connect()
			}
			a.pause()
		}
		a.connect()
		time.Sleep(time.Minute)
		a.wait()

		var head string
		var file uint64
		for _, revision := range s.revisions() {
			switch text, name := s.text(revision.Content), string(revision.Place.Name); {
			case name == roomDoc:
				head, file = text, revision.File
			case revision.File == file:
				head = ""
			case revision.Parent == nil && !isSpare(name) && head != "":
				require.False(t, a.baseOf[text] == head, "%s is a conflict copy, though nothing had replaced %s", briefly(text), briefly(head))
			}
		}
	})
}
