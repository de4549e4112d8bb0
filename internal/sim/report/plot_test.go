package report

import (
	"bytes"
	"encoding/xml"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThePlotIsADocumentOfItsOwn(t *testing.T) {
	r := Report{
		Seconds:  5,
		Timeline: []Moment{{Committed: 7, Latency: Latency{Count: 7, P50: 10, P99: 1000, Max: Infinite}}},
		Pulses:   []Pulse{{Second: 5, Busy: 1}, {Second: 5, Busy: 0.5}, {Second: 5, Busy: 0.1}, {Second: 5}},
		Events:   []Event{{Name: "<cut>"}, {Name: "flips", Scattered: true}},
	}
	var out bytes.Buffer
	require.NoError(t, r.WritePlot(&out))
	type line struct {
		Points string `xml:"points,attr"`
	}
	var drawn struct {
		Lines  []line   `xml:"polyline"`
		Labels []string `xml:"text"`
	}
	require.NoError(t, xml.Unmarshal(out.Bytes(), &drawn))
	require.Equal(t, []line{{"90,34 "}, {"90,154 "}, {"90,274 "}, {"90,368 "}, {"450,482 "}, {"450,522 "}}, drawn.Lines)
	require.Contains(t, drawn.Labels, "<cut>")
	require.NotContains(t, drawn.Labels, "flips")
}
