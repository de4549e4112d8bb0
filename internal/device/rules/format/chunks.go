package format

import "slices"

// WAV, AIFF, AVI and WebP are each one chunk, which states its length and is made of others.

func beginsChunks(forms ...string) func(string) bool {
	isChunk := with("RIFF", "RIFX", "RF64", "BW64", "FORM")
	return func(head string) bool { return isChunk(head) && slices.Contains(forms, head[8:12]) }
}

func endOfChunks(f *file) End {
	const header = 8
	order := little
	if f.is(0, "RIFX") || f.is(0, "FORM") {
		order = big
	}
	length := f.number(order, 4, 4)
	if f.is(12, "ds64") {
		length = max(f.number(order, 20, 8), 20)
	}
	end := header + length
	for f.is(end, "RIFF") { // A long AVI goes on in further chunks.
		end += header + f.number(order, end+4, 4)
	}
	switch {
	case end <= f.size:
	case isStreamed(length), f.is(8, "WAVEfmt ") && isConverted(length, f.number(order, 28, 4)):
		return Open
	case end <= f.size+header: // Some writers count the header, or leave out the last padding.
		for at := int64(12); f.has(at, header) && !f.stopped(); at += at & 1 {
			if at += header + f.number(order, at+4, 4); at == f.size {
				return Open
			}
		}
	}
	return f.endsAt(end)
}

// isStreamed reports a length that stands for one which the writer could not know, as in a pipe. Each takes its own, near a round limit.
func isStreamed(length int64) bool {
	const near = 1 << 17
	return slices.ContainsFunc([]int64{0x7f000000, 1 << 31, 1 << 32}, func(limit int64) bool { return length > limit-near && length < limit+near })
}

// isConverted reports the greatest such length once SoX has scaled it, from a usual rate and frame size to these bytes a second.
func isConverted(length, perSecond int64) bool {
	const near, least = 256, 1 << 20
	for _, rate := range []uint64{8000, 11025, 16000, 22050, 24000, 32000, 44100, 48000, 88200, 96000, 192000} {
		for _, frame := range []uint64{1, 2, 3, 4, 6, 8, 12} {
			if scaled := (1<<32 - 1) / frame * uint64(perSecond) / rate; length > least && uint32(length)-uint32(scaled)+near < 2*near {
				return true
			}
		}
	}
	return false
}
