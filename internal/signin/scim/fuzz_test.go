package scim

import (
	"encoding/json"
	"testing"
	"unicode/utf8"

	"github.com/scim2/filter-parser/v2"
	"github.com/stretchr/testify/require"
)

func FuzzNoOperationHidesALeaver(f *testing.F) {
	f.Add(`emails[type eq "work"].value`, `"a"`)
	f.Add("", `{"name.givenName": null, "urn:ietf:params:scim:schemas:core:2.0:User": {"active": true}}`)
	f.Fuzz(func(t *testing.T, path, value string) {
		users, other, leaves := directories(nil)[0], operation{Op: "replace", Path: path}, operation{"replace", "active", false}
		_ = json.Unmarshal([]byte(value), &other.Value)
		kept := users.simplify([]operation{other, leaves})
		require.Equal(t, leaves, kept[len(kept)-1])
		for _, o := range kept {
			require.Equal(t, o.Value == nil, o.Op == "remove")
		}
	})
}

func FuzzAFilterFindsAnyName(f *testing.F) {
	f.Add(`<Équipe> "B" \ o'ben`)
	f.Fuzz(func(t *testing.T, name string) {
		if !utf8.ValidString(name) {
			return
		}
		quoted, _ := json.Marshal(name)
		expression, err := filter.ParseFilter([]byte(capitalizeEscapes("userName eq " + string(quoted))))
		require.NoError(t, err)
		unescape(expression)
		found, _ := equalTo(expression, "userName")
		require.Equal(t, name, found)
	})
}
