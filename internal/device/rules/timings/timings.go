// Package timings lists, in one place, the waits that decide when a save leaves a device, and as what.
//
// They are constants, so that every test runs with the times that people get.
package timings

import "time"

// How long a program's fate is awaited, by package finished.
const (
	// Grace is how long a program must outlive a suspect save.
	Grace = 250 * time.Millisecond
	// WindDown is the processor time in which one that is being stopped gets from its close to its end.
	WindDown = 250 * time.Millisecond
	// Rest is how long its main thread must be seen asleep. One that is being stopped also sleeps, but only for another thread or a reply.
	Rest = 2 * time.Millisecond
	// Fate ends every such wait.
	Fate = 2 * time.Second
	// Hearsay is how long news of a producer that was never seen may take.
	Hearsay = 50 * time.Millisecond
	// RetryPause is how long a downloader rests before it tries again.
	RetryPause = time.Second
	// Lateness is how long after a save its program's end still counts.
	Lateness = time.Minute
)

// How long a change awaits the rest of its save, by package settle.
const (
	// Claim is for a new, empty file that its program has gone on from.
	Claim = 5 * time.Millisecond
	// ShortStep covers a program that is handed its next step by another, and sleeps until then.
	ShortStep = 20 * time.Millisecond
	// Temporary is for a new file that looks as if it is about to be renamed.
	Temporary = 200 * time.Millisecond
	// LongStep covers a script that runs a slow command between two steps.
	LongStep = 400 * time.Millisecond
	// Rendering covers a program that has put its document's file aside as a backup, and works out the new one.
	// A colleague's revision of that file waits as long, and must still show within 10 s.
	Rendering = 5 * time.Second
	// Scripted is the same for a job that has not read the file.
	Scripted = 2 * time.Second
	// Unpacking covers a job whose later files may keep an earlier one back: a project's rules, or a database's journal.
	Unpacking = 8 * time.Second
	// UnpackingPrivate is the same for a file whose name sounds private. It has an end, since the folder's later changes wait too.
	UnpackingPrivate = time.Minute
	// LostRace is the longest that a save which has lost a race keeps its name.
	LostRace = 2 * time.Second
	// Yield is the same if a colleague's later change waits for that, unless the file is open in an office program.
	Yield = 100 * time.Millisecond
)

// How long a copied database awaits its journal, by package database.
const (
	// Copy is the shortest wait, and the pause that ends a program's copying.
	Copy = time.Second
	// LongestCopy ends the wait, though the program goes on.
	LongestCopy = 20 * time.Second
)

// How long a save that replaces content awaits its format's check, by package aftermath.
const (
	// Check ends a wait for the servers' bytes. The save then leaves marked.
	Check = 4 * time.Second
)

// When a once-ignored file may leave, by package sharing.
const (
	// NewRules is how long new rules must stand before the former ones are forgotten.
	NewRules = 5 * time.Second
)
