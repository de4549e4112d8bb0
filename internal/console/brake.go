package console

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"vouch/internal/brake"
	"vouch/internal/rpc"
)

// decide acts only on the stop that the form showed, since one that is sent again could meet a later one.
func (c *console) decide(ctx context.Context, r *http.Request) (next string, _ error) {
	name := r.FormValue("name")
	stops, err := c.admin.StopsOf(ctx, name, []string{r.FormValue("folder")})
	switch {
	case err != nil:
	case r.FormValue("stop") != strconv.FormatInt(stops[0].LastNs, 10):
		err = rpc.Errorf(rpc.Invalid, "Nothing was changed: that stop is over, and the device has been stopped again since.")
	case r.FormValue("decision") == "approve":
		err = c.admin.Approve(ctx, stops[0])
	case r.FormValue("decision") == "discard":
		if _, err = c.admin.Discard(ctx, stops[0]); brake.Through(stops[0]) > 0 {
			return "/rewind?" + url.Values{"folder": {stops[0].FolderName}, "to": {justBefore(stops[0].BeganNs)}, "device": {name}}.Encode(), err
		}
	default:
		err = rpc.Errorf(rpc.Invalid, "Nothing was changed: approve or discard.")
	}
	return devicePage(name), err
}

func (c *console) freeze(ctx context.Context, r *http.Request) (next string, _ error) {
	name := r.FormValue("name")
	return devicePage(name), c.admin.Freeze(ctx, []string{name}, r.FormValue("thaw") == "")
}
