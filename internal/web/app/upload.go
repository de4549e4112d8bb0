package app

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"vouch/internal/quiet"
	"vouch/internal/rpc"
	"vouch/internal/web/save"
	"vouch/internal/wire"
)

// uploadBytes bounds the memory of all a front's uploads.
const uploadBytes = 2 << 30

// upload takes a file as a PUT's body, or an empty directory if the path ends in a slash.
func (a *App) upload(_ context.Context, w http.ResponseWriter, r *http.Request, me *person) error {
	// To ignore one would save a part as the whole, or replace what was to be spared.
	for _, header := range []string{"Content-Range", "Content-Encoding", "If-Match", "If-None-Match"} {
		if r.Header.Get(header) != "" {
			return rpc.Errorf(rpc.Invalid, "an upload cannot have %s", header)
		}
	}
	f, err := a.folderIn(r, me)
	if err != nil {
		return err
	} else if r.ContentLength < 0 {
		return rpc.Errorf(rpc.Invalid, "an upload must say its length")
	}
	query, now := r.URL.Query(), time.Now()
	path, isDirectory := strings.CutSuffix(r.PathValue("path"), "/")
	u := save.Upload{
		Path: []byte(path), Modified: now, Dropped: now, Insisted: query.Has("insist"),
		Knowledge: save.Knowledge{User: me.Device.User, Device: me.Device.Name, Seen: save.ParseMoment(query.Get("seen")), Read: save.ParseMoment(query.Get("read"))},
	}
	if ms, err := strconv.ParseUint(query.Get("modified"), 10, 43); err == nil {
		u.Modified = time.UnixMilli(int64(ms))
	}
	if ms, err := strconv.ParseUint(query.Get("waited"), 10, 26); err == nil {
		u.Dropped = now.Add(-time.Duration(ms) * time.Millisecond)
	}
	if !isDirectory {
		u.Body, u.Size = patientBody{r.Body, http.NewResponseController(w)}, uint64(r.ContentLength)
	} else if r.ContentLength > 0 {
		return rpc.Errorf(rpc.Invalid, "a file's name cannot end in a slash")
	}
	held := int64(min(u.Size, save.HeldBytes))
	if err := a.uploads.Acquire(r.Context(), held); err != nil {
		return err
	}
	defer a.uploads.Release(held)
	saved, err := a.writer(me, f).Upload(r.Context(), u)
	if err == nil {
		answer(w, http.StatusOK, saved)
	}
	return err
}

// patientBody counts the limit on silence from each read.
type patientBody struct {
	io.Reader
	connection *http.ResponseController
}

func (b patientBody) Read(into []byte) (int, error) {
	_ = b.connection.SetReadDeadline(time.Now().Add(quiet.Limit)) // If it fails, so does the read.
	return b.Reader.Read(into)
}

func answer(w http.ResponseWriter, status int, value any) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(value) // A browser that has left needs no answer.
}

func isBraked(err error) bool {
	reason := wire.DeferralIn(err).GetReason()
	return reason == wire.Braked || reason == wire.Discard
}

// refuseUpload first reads on for a moment, since some browsers show no answer to a request that they could not finish.
func refuseUpload(w http.ResponseWriter, r *http.Request, status int, text string, err error) {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(3 * time.Second))
	_, _ = io.Copy(io.Discard, r.Body)
	_, isQuestion := errors.AsType[save.Question](err)
	answer(w, status, view{"error": sentence(text), "question": isQuestion, "braked": isBraked(err)})
}
