package files_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestLostOpsAreSentAgainAsTheyWere(t *testing.T) {
	for name, steps := range map[string]string{
		"both were renamed":                 "w working job;w frames many-frames;mv working done;mv frames filed",
		"and a larger file came too":        "w working job;w frames many-frames;mv working done;w video a-very-large-one;mv frames filed",
		"two jobs at once":                  "w a.run 1;w b.run 2;w a frames;mv a.run a.done;w b images;mv b.run b.done",
		"a small file in mid-job":           "w working job;w frames many-frames;w note x;mv working done",
		"a directory":                       "w frames many-frames;mkdir DONE",
		"a directory, and a rename":         "w frames many-frames;mkdir DONE;mv frames filed",
		"a renamed directory":               "mkdir working;w frames many-frames;mv working done",
		"a directory with a note":           "w frames many-frames;mkdir DONE;mkdir DONE/log;w DONE/log/note x",
		"a directory in mid-job":            "w working job;mkdir logs;w frames many-frames;mv working done",
		"data that was filed later":         "w frames many-frames;w DONE x;mkdir old;mkdir old/jan;mv frames old/jan/filed",
		"a marker made by a rename":         "w working job;w frames many-frames;mv working done",
		"a marker larger than its data":     "w working a-long-manifest;w frames 1;mv working done",
		"data that is renamed later":        "w data whole;w DONE x;w video unrelated;mv data filed",
		"a deletion in between":             "w data 1;rm original;w DONE 2;mv data filed",
		"a directory published by a rename": "mkdir partial;w partial/frames all;mv partial shot",
		"a directory that is replaced":      "mkdir new;w new/frames all;mv live old;mv new live;rm old",
		"a directory that came and went":    "mkdir tmp;w tmp/done job;w frames all;mv tmp/done done;rm tmp",
		"away and back":                     "mv live busy;w busy/frames all;mv busy live",
		"an edit and then a move":           "w original edited;w DONE x;mv original filed",
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				ana := s.join("ana")
				ana.mkdir("live")
				ana.write("original", "0")
				strike := s.disaster(ana)
				for step := range strings.SplitSeq(steps, ";") {
					switch words := strings.Fields(step); words[0] {
					case "w":
						ana.write(words[1], words[2])
					case "mv":
						ana.rename(words[1], words[2])
					case "rm":
						ana.remove(words[1])
					default:
						ana.mkdir(words[1])
					}
					ana.wait()
					time.Sleep(time.Minute)
				}
				want := s.story()
				strike()
				connectInTurn(ana)
				require.Equal(t, want, s.story())
				for range 2 {
					strike()
					ana.stop()
					ana.comeBack()
					require.Equal(t, want, s.story())
				}
			})
		})
	}
}

func TestADeletionOutlastsARestoreThatLeftNothingToSendAndThenANewerOne(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		older := s.disaster(a)
		a.write("brief", "work")
		newer := s.disaster(a)
		a.remove("brief")
		a.wait()
		for _, strike := range []func(){older, newer} {
			strike()
			connectInTurn(a)
		}
		require.Empty(t, a.tree())
	})
}

// planOnly has a member queue what a restore lost, and send none of it.
func (m *member) planOnly() {
	m.servers.defers.Store(&wire.Deferral{Reason: wire.Frozen})
	m.connect()
	time.Sleep(time.Minute)
	m.disconnect()
	m.servers.defers.Store(nil)
}

func TestAnEditThatWaitsToBeSentAgainFollowsANewerBackup(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "first")
		older := s.disaster(a)
		a.write("doc", "second")
		newer := s.disaster(a)
		a.write("doc", "third")
		a.wait()
		older()
		a.planOnly()
		newer()
		connectInTurn(a)
		require.Equal(t, tree{"doc": "third"}, a.tree())
	})
}

func TestRandomWorkThatWaitsToBeSentAgainFollowsAnotherBackup(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inBubble(t, func(t *testing.T, s *servers) {
				random, a := rand.New(rand.NewPCG(seed, 5)), s.join("a")
				var strikes []func()
				for range 3 {
					for range 8 {
						a.changeSomething(random, fmt.Sprint(random.Int()))
						a.wait()
					}
					strikes = append(strikes, s.disaster(a))
				}
				want := a.tree()
				strikes[seed%2]()
				a.planOnly()
				strikes[1-seed%2]()
				connectInTurn(a)
				require.Equal(t, want, requireSame(a, s.join("b")))
				require.Empty(t, a.keptAside())
			})
		})
	}
}

func TestDirectoriesThatPassedThroughOneNameStayApart(t *testing.T) {
	for _, madeFirst := range []bool{true, false} {
		inBubble(t, func(t *testing.T, s *servers) {
			ana, ben := s.join("ana"), s.join("ben")
			strike := s.disaster(ana, ben)
			ben.disconnect()
			ana.mkdir("untitled")
			ana.write("untitled/hers", "1")
			ana.wait()
			ana.rename("untitled", "shot")
			ana.wait()
			if strike(); !madeFirst {
				ana.planOnly()
			}
			ben.mkdir("untitled")
			ben.write("untitled/his", "2")
			connectInTurn(ben, ana)
			require.Equal(t, tree{"shot": "/", "shot/hers": "1", "untitled": "/", "untitled/his": "2"}, requireSame(ana, ben))
		})
	}
}

func TestARenamedDirectoryIsOneThoughAColleagueBringsItBackFirst(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		ana, ben := s.join("ana"), s.join("ben")
		strike := s.disaster(ana, ben)
		ana.mkdir("untitled")
		ana.wait()
		ana.rename("untitled", "shot")
		settle(ana, ben)
		ben.write("shot/his", "2")
		want := requireSame(ben, ana)
		strike()
		ana.planOnly()
		connectInTurn(ben, ana)
		require.Equal(t, want, requireSame(ana, ben))
	})
}

func TestAnEditOfALostEditIsNoConflictCopyThoughItWaits(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "first")
		strike := s.disaster(a)
		a.write("doc", "lost")
		a.wait()
		strike()
		a.write("doc", "offline")
		a.planOnly()
		connectInTurn(a)
		require.Equal(t, tree{"doc": "offline"}, a.tree())
	})
}

func TestAChangeFollowsItsAuthorsOwnOpsThroughThreeRestores(t *testing.T) {
	const filler = "w 1;w 2;w 3;s;rm 1;rm 2;rm 3;s;" // So that what is sent again has earlier positions than it had.
	for story, backups := range map[string][]int{
		"w doc|" + filler + "w doc|rm doc":                 {0, 2, 1},
		"w other|" + filler + "w other|w doc|mv doc filed": {0, 1, 2},
	} {
		inBubble(t, func(t *testing.T, s *servers) {
			a := s.join("a")
			var strikes []func()
			for steps := range strings.SplitSeq(story, "|") {
				a.play(steps + ";s")
				strikes = append(strikes, s.disaster(a))
			}
			want := a.tree()
			for i, backup := range backups {
				if strikes[backup](); i == 1 {
					a.planOnly()
				} else {
					connectInTurn(a)
				}
				require.Equal(t, want, a.tree(), story)
			}
		})
	}
}

func TestAFileIsNoRivalOfOneThatItsAuthorHadDeletedFromItsName(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "another")
		older := s.disaster(a)
		a.play("rm doc;s;w new;s;mv new doc;s")
		newer := s.disaster(a)
		older()
		a.planOnly()
		a.play("w doc;s")
		newer()
		a.planOnly()
		a.play("rm doc;s")
		connectInTurn(a)
		require.Empty(t, a.tree())
	})
}

func TestADeletionOfALostEditOutlastsTwoRestoresWithNothingSentBetween(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		older := s.disaster(a)
		a.write("doc", "first")
		newer := s.disaster(a)
		a.write("doc", "second")
		a.wait()
		older()
		a.play("rm doc;s")
		a.planOnly()
		newer()
		connectInTurn(a)
		require.Empty(t, a.tree())
	})
}

func TestAnEditOfALostEditFollowsItWhenANewerBackupBringsItBack(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "first")
		older := s.disaster(a)
		a.write("doc", "second")
		newer := s.disaster(a)
		older()
		a.write("doc", "third")
		connectInTurn(a)
		newer()
		connectInTurn(a)
		require.Equal(t, tree{"doc": "third"}, a.tree())
	})
}

func TestADeletionOfALostEditShowsThoughItWaits(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "first")
		strike := s.disaster(a)
		a.write("doc", "lost")
		a.write("large", noise(1, 2*megabyte))
		a.wait()
		strike()
		a.remove("doc")
		a.connectWithoutUploads()
		time.Sleep(time.Minute)
		require.NotContains(t, brief(a.tree()), "doc")
	})
}
