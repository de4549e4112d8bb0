package gateway

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"vouch/internal/clock"
)

const (
	balanceInterval = time.Second
	// A gateway sheds only when it is this far above the mean, since each move is a handshake.
	balanceSlack   = 20
	balancePercent = 10
	mostMoves      = 50  // In one interval.
	mostRelief     = 500 // To one gateway in one interval.

	roomyLag, strainedLag = 300 * time.Millisecond, time.Second
	// backlogLag is the most that a backlog counts for, since it outlasts its cause.
	backlogLag = 1500 * time.Millisecond
	// lostLag is when a gateway gives up all its devices.
	lostLag = 4 * time.Second
	// strainMemory keeps the others from filling a weak gateway up again at once.
	strainMemory = 5 * time.Minute
)

// balance relieves a gateway that lags while others do not, and fills a new or
// restarted one, which devices would never try by themselves.
func (s *Server) balance() {
	var before time.Duration
	for clock.Sleep(s.life, balanceInterval) {
		roomy, inTouch := s.neighbours.roomy()
		lag := max(min(time.Duration(s.load.lag.Load()), backlogLag), s.missed(inTouch))
		lasting := min(lag, 2*before) // One bad moment moves nobody.
		// A few devices are left alone.
		few := s.load.devices.Load() <= balanceSlack
		if before = lag; few || len(roomy) == 0 {
			continue
		}
		moves := planMoves(int(s.load.devices.Load()), roomy)
		if lasting > strainedLag && 2*len(roomy) > len(s.neighbours.standings()) { // A few could not take in the many.
			s.load.strained.set(time.Now())
			moves = planRelief(int(s.load.devices.Load()), lasting, roomy)
			s.log.Warn("sent devices to gateways with room", "devices", len(moves), "lag", lasting.String())
		}
		if len(moves) > 0 {
			s.adviseMoves(moves)
		}
	}
}

// adviseMoves gives each address to a device picked at random.
func (s *Server) adviseMoves(addresses []string) {
	sessions := s.roster.sessions()
	rand.Shuffle(len(sessions), func(i, j int) { sessions[i], sessions[j] = sessions[j], sessions[i] })
	for i := range min(len(sessions), len(addresses)) {
		sessions[i].adviseMove(addresses[i])
	}
}

// missed returns for how long some metadata group has been silent here, though another gateway heard it.
func (s *Server) missed(inTouch time.Time) time.Duration {
	silence := s.roster.heard.age() - controlStaleAfter
	for _, sh := range s.allShards() {
		silence = max(silence, sh.heard.age()-staleAfter)
	}
	return min(max(silence, 0)-min(time.Since(inTouch), time.Hour), time.Hour)
}

// planRelief returns where to send devices from a gateway that lags. It knows no capacities,
// so it goes in steps that grow with the lag, for as long as the others have room.
func planRelief(own int, lag time.Duration, roomy map[string]int) (moves []string) {
	share := min(float64(lag)/float64(lostLag), 1)
	each := int(math.Ceil(share * share * float64(own) / float64(len(roomy))))
	for address := range roomy {
		moves = append(moves, slices.Repeat([]string{address}, min(each, mostRelief, own-len(moves)))...)
	}
	return moves
}

// planMoves returns where to send devices from a gateway that has own of them.
// Each gateway fills only its share of a gap, because all are deciding at once.
func planMoves(own int, others map[string]int) (moves []string) {
	total := own
	for _, devices := range others {
		total += devices
	}
	mean := total / (len(others) + 1)
	for address, devices := range others {
		if gap := mean - devices; gap > balanceSlack+mean*balancePercent/100 {
			for range min(gap/len(others), mostMoves-len(moves), own-mean-len(moves)) {
				moves = append(moves, address)
			}
		}
	}
	return moves
}
