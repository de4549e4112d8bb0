package record

import (
	"hash/crc32"
	"sync"

	"vouch/internal/wire"
)

// maxGuesses bounds the hashing of a block. About one page in four that has two flipped bits allows a second guess.
const maxGuesses = 256

// Unflip mends a block in which no page has more than two flipped bits, or one if it has no sums, and reports whether it did.
// Sums only say where to look, and the hash decides. If it reports false, the block is as it was.
func (s Sums) Unflip(block []byte, hash wire.Hash) bool {
	if s == nil {
		return len(block) <= PageSize && unflipByHash(block, hash)
	}
	var damaged []suspect
	guesses := 1
	for i, sum := range s {
		page := PageOf(block, i)
		if difference := Sum(page) ^ sum; difference != 0 {
			flips := flipsBehind(difference, 8*len(page))
			if guesses *= len(flips); guesses == 0 || guesses > maxGuesses {
				return false
			}
			damaged = append(damaged, suspect{page, flips})
		}
	}
	return damaged != nil && guess(damaged, func() bool { return wire.Sum(block) == hash })
}

// suspect is a page, and each set of bits whose flipping would explain its sum.
type suspect struct {
	page  []byte
	flips [][]int
}

// guess tries every choice of flips, and keeps the first that is right.
func guess(damaged []suspect, isRight func() bool) bool {
	if len(damaged) == 0 {
		return isRight()
	}
	for _, bits := range damaged[0].flips {
		if flip(damaged[0].page, bits...); guess(damaged[1:], isRight) {
			return true
		}
		flip(damaged[0].page, bits...)
	}
	return false
}

// A CRC is linear: a flipped bit changes it by an amount that depends only on the bit's distance from the end.
var distances = sync.OnceValue(func() map[uint32]int {
	byEffect, effect := make(map[uint32]int, 8*PageSize), uint32(crc32.Castagnoli)
	for distance := range 8 * PageSize {
		byEffect[effect], effect = distance, nextEffect(effect)
	}
	return byEffect
})

func nextEffect(effect uint32) uint32 { return effect>>1 ^ effect&1*crc32.Castagnoli }

// flipsBehind returns the single bit, or else the pairs, that change the sum of so many bits by a difference.
func flipsBehind(difference uint32, bits int) (flips [][]int) {
	byEffect, effect := distances(), uint32(crc32.Castagnoli)
	if distance, found := byEffect[difference]; found && distance < bits {
		return [][]int{{bits - 1 - distance}}
	}
	for far := range bits {
		if near, found := byEffect[difference^effect]; found && near < far {
			flips = append(flips, []int{bits - 1 - far, bits - 1 - near})
		}
		effect = nextEffect(effect)
	}
	return flips
}

// unflipByHash tries each bit of a block of one page, which has no sum.
func unflipByHash(page []byte, hash wire.Hash) bool {
	for bit := range 8 * len(page) {
		if flip(page, bit); wire.Sum(page) == hash {
			return true
		}
		flip(page, bit)
	}
	return false
}

func flip(data []byte, bits ...int) {
	for _, bit := range bits {
		data[bit/8] ^= 1 << (bit % 8)
	}
}
