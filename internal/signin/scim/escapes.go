package scim

import (
	"net/http"
	"regexp"
	"strings"
)

var escape = regexp.MustCompile(`\\(u[[:xdigit:]]{4}|\\)`)

// capitalizeEscapes makes \u00e9 \u00E9. JSON allows both, and the library's parser only the second.
func capitalizeEscapes(filter string) string {
	return escape.ReplaceAllStringFunc(filter, func(found string) string { return found[:2] + strings.ToUpper(found[2:]) })
}

func capitalizing(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if query := r.URL.Query(); query.Has("filter") {
			query.Set("filter", capitalizeEscapes(query.Get("filter")))
			r.URL.RawQuery = query.Encode()
		}
		next.ServeHTTP(w, r)
	})
}
