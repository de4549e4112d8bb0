package app

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoFormLeadsToAnotherSite(t *testing.T) {
	for address, want := range map[string]string{"/f/a%20b/c%3F?deleted": "/f/a%20b/c%3F?deleted", "http://localhost/links": "/links", "//localhost": "/", `/\localhost`: "/", "///localhost": "/", "javascript:x": "/"} {
		require.Equal(t, want, ownPage(address), address)
	}
}
