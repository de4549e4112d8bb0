package folder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestADirectorysRewindKnowsWhatWasRewoundBeforeAFileCameThere(t *testing.T) {
	w := newWorld(t)
	w.put("there")
	w.put("scene", "good")
	before := w.mark()
	w.commit("sick", w.write(w.at("scene"), "garbage"))
	between := w.mark()
	w.commit("sick", w.write(w.at("scene"), "worse"))
	w.now = w.now.Add(time.Second)
	w.rewind(&wire.RewindRequest{ToTimeNs: between})
	w.apply(w.move(w.at("scene"), w.place("there/scene")))

	w.rewind(&wire.RewindRequest{ToTimeNs: before, Device: "sick", Path: []byte("there")})
	require.Equal(t, "good", w.tree()["there/scene"])
}
