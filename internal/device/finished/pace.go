package finished

import "time"

// Pace says how long to pause between looks at the programs whose fate is awaited. Nothing announces that one has come to rest.
type Pace struct {
	looks, heard int
	last         time.Duration
}

// Next takes how many saves are awaited, and how many have been in all. A lone one's pause is worth a sharp timer.
func (p *Pace) Next(count, heard int) (_ time.Duration, isSharp bool) {
	const (
		least, forEach, sharpLooks = 150 * time.Microsecond, 100 * time.Microsecond, 24
		// In one program's burst, each save's next ends its wait, and looks would only get in the way.
		burst, burstGap, inBurst = 32, 3 * time.Millisecond, 8 * time.Millisecond
	)
	pause := least + time.Duration(count)*forEach
	if isSharp = heard == 1 && p.looks < sharpLooks; !isSharp {
		pause = max(pause, time.Millisecond)
	}
	if heard > burst && count <= 1 && time.Duration(heard-p.heard)*burstGap >= p.last {
		pause = inBurst
	}
	p.looks, p.heard, p.last = p.looks+1, heard, pause
	return pause, isSharp
}
