package unsentlog

import (
	"encoding/json"
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"

	"github.com/stretchr/testify/require"
)

// Every field is filled by reflection, so one that is added to a note and not to its line fails this.
func TestANotesLineReadsAsPackageJSONsWould(t *testing.T) {
	random := rand.New(rand.NewSource(1))
	for range 500 {
		value, _ := quick.Value(reflect.TypeFor[Note](), random)
		note := value.Interface().(Note)
		note.Version, note.Verb, note.Kind = note.Version&7, note.Verb&7, note.Kind&3
		var want, got Note
		text, err := json.Marshal(&note)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(text, &want))
		require.NoError(t, json.Unmarshal(note.appendJSON(nil), &got))
		require.Equal(t, want, got)
	}
}
