package download

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
)

// mostRanges is few, since each may cost a block.
const mostRanges = 16

// hugeNumber is beyond any file, and may be beyond an int64.
var hugeNumber = regexp.MustCompile(`[1-9][0-9]{18,}`)

// tidyRange returns the header with which http.ServeContent does as RFC 9110 says. That ignores a
// range of another unit or method, and takes a suffix of no bytes for unsatisfiable.
func tidyRange(method, header string, size uint64) string {
	unit, list, _ := strings.Cut(header, "=")
	ranges := strings.Split(list, ",")
	if method != http.MethodGet || !strings.EqualFold(unit, "bytes") || len(ranges) > mostRanges || size == 0 {
		return ""
	}
	for i, one := range ranges {
		if one = strings.TrimSpace(one); one != "-" && strings.TrimRight(one, "0") == "-" {
			ranges[i] = fmt.Sprint(size, "-")
		}
	}
	return "bytes=" + hugeNumber.ReplaceAllString(strings.Join(ranges, ","), strings.Repeat("9", 18))
}
