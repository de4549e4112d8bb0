// Package brake decides when a device has destroyed too much: what content looks like,
// what harm one change does, and how harm adds up. It does no I/O. Shards replay
// Judge and Count, so both are part of their stored format.
package brake

import "vouch/internal/meta/formats"

// Harm is what a change does to a file. Its number is its weight against the threshold.
type Harm int

// The harms.
const (
	None      Harm = 0
	Destroyed Harm = 1
	Scrambled Harm = 5
)

// Content is one side of a change.
type Content struct {
	Size uint64
	Look Look
}

// Verb is a sort of change.
type Verb int

// The verbs.
const (
	Replace Verb = iota
	Delete
	// Accompany is a new file whose name is the old one's with another extension added.
	Accompany
)

// Change is what one op would do to the content of a living file.
type Change struct {
	Verb          Verb
	Before, After Content
	Theirs        bool   // Another device wrote the content.
	Format        uint32 // The shard command's.
}

const (
	// tiny content cannot be told from noise, and is often a placeholder.
	tiny = 32
	// padding is what a cipher may add, apart from armor.
	padding = 1024
	// sizable content seldom compresses to the same length twice. Small files often do.
	sizable = 256 << 10
	// shrunk content has less than this part of its size left.
	shrunk = 8
)

// Judge says what harm a change does. A device may delete and replace its own work
// freely, but nothing healthy turns what was readable into noise.
func Judge(c Change) Harm {
	switch {
	case c.Before.Size == 0 && c.Verb != Delete:
		return None
	case c.Verb == Accompany:
		return when(c.After.Look.Kind() == Noise && c.couldBeCiphertext() && c.scrambles(), Scrambled)
	case c.Verb == Replace && c.scrambles():
		return Scrambled
	}
	return when(c.Theirs && (c.Verb == Delete || c.After.Size < (c.Before.Size+shrunk-1)/shrunk || !c.edits() || c.cutsText()), Destroyed)
}

// cutsText reports text that has lost a third of itself. People do that to a few files, and only a script to hundreds.
func (c Change) cutsText() bool {
	return c.Format >= formats.WeighedHarm && c.Before.Look.Kind() == Text && c.Before.Size >= tiny && c.After.Size <= c.Before.Size/3*2
}

// InstalledDirectories hold what is fetched or derived, so only scrambling harms it.
var InstalledDirectories = []string{"node_modules", "site-packages", "__pycache__"}

// CompressedSuffixes are what compressors add to a name, before they delete the file that had it.
var CompressedSuffixes = []string{".gz", ".xz", ".zst", ".bz2"}

func when(holds bool, harm Harm) Harm {
	if holds {
		return harm
	}
	return None
}

func (c Change) couldBeCiphertext() bool {
	return c.After.Size >= c.Before.Size && c.After.Size <= c.Before.Size*3/2+padding
}

func (c Change) scrambles() bool {
	before, after := c.Before.Look, c.After.Look
	obscured := before.readable() && after != 0 && !after.readable() || c.losesTrailer()
	noisy := after.Kind() == Noise && after.mark() != before.mark()
	if !c.Theirs {
		wasData := (before.Kind() == Data || before.Kind() == Blank) && c.Before.Size >= window
		return c.Before.Size >= tiny && c.After.Size <= 2*c.Before.Size+4*padding && (obscured || wasData && noisy)
	}
	if before == 0 || after == 0 {
		return noisy
	}
	filled := after.dense() && !before.dense() && before.Kind() != Noise && !after.endsWithTrailer() && c.keepsLength()
	return obscured || noisy || filled || c.substitutes()
}

func (c Change) keepsLength() bool {
	return c.After.Size >= c.Before.Size && c.After.Size <= c.Before.Size+padding
}

// losesTrailer is how a small compressed file shows that all behind its header was encrypted.
func (c Change) losesTrailer() bool {
	before, after := c.Before.Look, c.After.Look
	return before.endsWithTrailer() && after.resembles(before) && after&noiseBit != 0 && c.keepsLength()
}

// substitutes reports other bytes at the very same length, where that would be a coincidence.
func (c Change) substitutes() bool {
	before, after := c.Before.Look, c.After.Look
	recompressed := c.Before.Size >= sizable && after.variesInLength() && !after.endsWithTrailer() && after.mark() != before.mark()
	return c.Before.Size >= tiny && c.After.Size == c.Before.Size && (!c.alike() || recompressed)
}

// alike allows for headerless frames and caches, which have only their length in common when they are
// made again. Data that keeps its middle was not made again: it has lost its header.
func (c Change) alike() bool {
	before, after := c.Before.Look, c.After.Look
	headerless := after.Kind() == Data && (before.Kind() == Data || before.Kind() == Blank)
	return after.resembles(before) || headerless && c.After.Size == c.Before.Size && after.middle() != before.middle()
}

// edits gives the benefit of the doubt to content from before looks were kept, but not to content that no gateway saw.
func (c Change) edits() bool {
	return c.After.Look != 0 && (c.Before.Look == 0 || c.alike())
}
