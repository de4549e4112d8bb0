package intake

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzALogReturnsOnlyWhatWasAppended(f *testing.F) {
	f.Add([]byte("text"), uint16(0), byte(0), uint16(1000))
	f.Add([]byte("text"), uint16(60), byte(1), uint16(1000))
	f.Add([]byte("text"), uint16(2*frameBytes+1), byte(1), uint16(1000))
	f.Add([]byte("text"), uint16(0), byte(0), uint16(2*frameBytes+2))
	f.Fuzz(func(t *testing.T, text []byte, at uint16, flip byte, cut uint16) {
		var data []byte
		want := []frame{{header: header{Kind: began, Offset: logVersion}}, {header: header{Kind: wrote, Node: 7}, text: text}, {header: header{Kind: closed, Node: 7}}}
		for i := range want {
			want[i].text = append([]byte{}, want[i].text...)
			data = appendFrame(data, int64(len(data)), &want[i])
		}
		isWhole := int(cut) >= len(data)
		data[int(at)%len(data)] ^= flip
		found, isDamaged := parse(data[:min(int(cut), len(data))])
		require.Subset(t, want, found)
		if isWhole || flip == 0 {
			require.Equal(t, flip != 0, isDamaged)
		}
		if isWhole && flip == 0 {
			require.Equal(t, want, found)
		}
	})
}

func FuzzAnyFramesLeaveRemains(f *testing.F) {
	f.Add([]byte{byte(sawPrograms), 0, byte(madeFile), 1, byte(wrote), 1, byte(released), 1, byte(madeFile), 2, byte(disowned), 0, byte(wrote), 2})
	f.Fuzz(func(t *testing.T, steps []byte) {
		data := appendFrame(nil, 0, new(log).heading(false))
		for ; len(steps) > 1; steps = steps[2:] {
			data = appendFrame(data, int64(len(data)), &frame{header: header{Kind: kind(steps[0]), Node: 1 << (steps[1] % 4), Reached: int64(steps[1]) << 4}, text: steps})
		}
		r := remainsOf(data, 0)
		for _, thing := range r.things {
			require.True(t, thing.makes())
			require.Contains(t, r.frames, thing.frame)
		}
	})
}
