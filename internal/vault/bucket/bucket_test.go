package bucket_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/vault/bucket"
	"vouch/internal/vault/bucket/buckettest"
)

func open(t *testing.T, a bucket.Address) bucket.Bucket {
	b, err := bucket.Open(a)
	require.NoError(t, err)
	return b
}

func TestEveryBucketGivesTheSameAnswers(t *testing.T) {
	t.Parallel()
	buckettest.Each(t, func(t *testing.T, a bucket.Address) {
		b, ctx := open(t, a), t.Context()
		require.NoError(t, bucket.Try(ctx, b))

		data := bytes.Repeat([]byte("0123456789"), 900_000)
		require.NoError(t, b.Put(ctx, "one/large", data))
		size := int64(len(data))
		for _, r := range [][2]int64{{0, 1}, {0, size}, {0, size + 9}, {4<<20 - 2, 7}, {size - 1, 1}, {size - 3, 100}, {size, 1}, {size + 5, 5}} {
			got, err := b.Get(ctx, "one/large", r[0], r[1])
			require.NoError(t, err, r)
			require.True(t, bytes.Equal(data[min(size, r[0]):min(size, r[0]+r[1])], got), r)
		}
		require.NoError(t, b.Put(ctx, "one/empty", nil))
		got, err := b.Get(ctx, "one/empty", 0, 10)
		require.NoError(t, err)
		require.Empty(t, got)
		for range 2 {
			require.NoError(t, b.Delete(ctx, "one/large"))
			_, err = b.Get(ctx, "one/large", 0, 1)
			require.ErrorIs(t, err, bucket.ErrAbsent)
		}

		var all []bucket.Object
		for i := range 1100 {
			all = append(all, bucket.Object{Name: fmt.Sprintf("many/%02d/%03d", i/400, i%400), Size: int64(1 + i%5)})
			require.NoError(t, b.Put(ctx, all[i].Name, data[:all[i].Size]))
		}
		require.NoError(t, b.Put(ctx, "manyfold/x", data[:1]))
		for _, limit := range []int{7, 400, 2000} {
			var listed []bucket.Object
			for after := ""; ; after = listed[len(listed)-1].Name {
				page, err := b.List(ctx, "many", after, limit)
				require.NoError(t, err)
				if listed = append(listed, page...); len(page) < limit {
					break
				}
			}
			require.Equal(t, all, listed, limit)
		}
		listed, err := b.List(ctx, "many", "many/01/399-absent", 1)
		require.NoError(t, err)
		require.Equal(t, all[800:801], listed)
		listed, err = b.List(ctx, "none", "", 5)
		require.NoError(t, err)
		require.Empty(t, listed)
	})
}

func requireOutage(t *testing.T, b bucket.Bucket, says string) {
	t.Helper()
	_, getting := b.Get(t.Context(), "a/b", 0, 1)
	_, listing := b.List(t.Context(), "a", "", 1)
	for _, err := range []error{getting, listing, b.Put(t.Context(), "a/b", []byte("x")), b.Delete(t.Context(), "a/b")} {
		require.ErrorContains(t, err, says)
		require.NotErrorIs(t, err, bucket.ErrAbsent)
	}
}

func TestAnAbsentDirectoryIsAnOutage(t *testing.T) {
	place := filepath.Join(t.TempDir(), "unmounted")
	requireOutage(t, open(t, bucket.Address{Place: place}), "no such file")
	_, err := os.Stat(place)
	require.ErrorIs(t, err, os.ErrNotExist)
}

// An administrator's commands write a few objects, which the servers' user must then read.
func TestWhatRootPutsInADirectoryBelongsToItsOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give files away")
	}
	const servers = 54321
	place := t.TempDir()
	require.NoError(t, os.Chown(place, servers, servers))
	require.NoError(t, open(t, bucket.Address{Place: place}).Put(t.Context(), "a/b/object", []byte("x")))
	for _, name := range []string{"a", "a/b", "a/b/object"} {
		info, err := os.Stat(filepath.Join(place, name))
		require.NoError(t, err)
		require.EqualValues(t, servers, info.Sys().(*syscall.Stat_t).Uid, name)
	}
}

func TestAStoreThatMisbehavesIsNeverTakenForLoss(t *testing.T) {
	t.Parallel()
	sound := buckettest.Seaweed(t)
	require.NoError(t, open(t, sound).Put(t.Context(), "a/b", []byte("0123456789")))
	behind := func(serve func(w http.ResponseWriter, r *http.Request, store http.Handler)) bucket.Bucket {
		target, err := url.Parse(sound.Endpoint)
		require.NoError(t, err)
		store, a := httputil.NewSingleHostReverseProxy(target), sound
		front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { serve(w, r, store) }))
		t.Cleanup(front.Close)
		a.Endpoint = front.URL
		return open(t, a)
	}

	wrong := sound
	wrong.SecretKey = "wrong"
	requireOutage(t, open(t, wrong), "403")
	requireOutage(t, behind(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		w.WriteHeader(http.StatusServiceUnavailable)
	}), "503")

	_, err := behind(func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		answer := httptest.NewRecorder()
		store.ServeHTTP(answer, r)
		for name, values := range answer.Header() {
			w.Header()[name] = values
		}
		w.WriteHeader(answer.Code)
		_, _ = w.Write(answer.Body.Bytes()[:4])
	}).Get(t.Context(), "a/b", 0, 10)
	require.ErrorContains(t, err, "EOF", "a cut answer is no short object")

	whole := behind(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		w.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
		_, _ = w.Write([]byte("0123456789"))
	})
	for offset, want := range map[int64]string{2: "234", 8: "89", 12: ""} {
		got, err := whole.Get(t.Context(), "a/b", offset, 3)
		require.NoError(t, err)
		require.Equal(t, want, string(got))
	}

	require.ErrorContains(t, bucket.Try(t.Context(), behind(func(http.ResponseWriter, *http.Request, http.Handler) {})), "MD5 is wrong")
	require.ErrorContains(t, bucket.Try(t.Context(), behind(func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if r.URL.Query().Has("list-type") {
			_, _ = w.Write([]byte("<ListBucketResult></ListBucketResult>"))
		} else {
			store.ServeHTTP(w, r)
		}
	})), "does not list")
}

func TestAnAddressLeavesNothingToBeLookedUp(t *testing.T) {
	good := bucket.Address{Place: "s3://studio/a/b/", Endpoint: "http://127.0.0.1:1/", Region: "r", AccessKey: "a", SecretKey: "s"}
	open(t, good)
	for says, spoil := range map[string]func(*bucket.Address){
		"needs an endpoint": func(a *bucket.Address) { a.Endpoint = "" },
		"https://HOST":      func(a *bucket.Address) { a.Endpoint += "studio" },
		"needs a region":    func(a *bucket.Address) { a.Region = "" },
		"needs credentials": func(a *bucket.Address) { a.SecretKey = "" },
		"bucket's name":     func(a *bucket.Address) { a.Place = "s3://" },
		"plain path":        func(a *bucket.Address) { a.Place += "../c" },
		"absolute path":     func(a *bucket.Address) { a.Place = "gs://studio" },
		"takes no endpoint": func(a *bucket.Address) { a.Place = "/vault" },
	} {
		a := good
		spoil(&a)
		_, err := bucket.Open(a)
		require.ErrorContains(t, err, says)
	}
}

func FuzzOpen(f *testing.F) {
	f.Add("s3://studio/a", "http://127.0.0.1:1")
	f.Fuzz(func(t *testing.T, place, endpoint string) {
		if _, err := bucket.Open(bucket.Address{Place: place, Endpoint: endpoint, Region: "r", AccessKey: "a", SecretKey: "s"}); err == nil {
			require.True(t, strings.HasPrefix(endpoint, "http") && !strings.ContainsAny(endpoint, "@?#"), endpoint)
			require.NotContains(t, strings.Split(place, "/")[3:], "..")
		}
	})
}

var savedCredentials = []string{
	"[default]\naws_access_key_id = AKIA\naws_secret_access_key = s/+=\nregion = eu-west-1\n",
	"# aws_access_key_id = OLD\r\nexport AWS_ACCESS_KEY_ID=\"AKIA\"\r\nexport AWS_SECRET_ACCESS_KEY='s/+='",
	"\ufeffAccess key ID,Secret access key\r\nAKIA,s/+=\r\n",
	"User name,Access key ID,Secret access key\nvouch,AKIA,s/+=\n",
	"\xff\xfe" + strings.Join(strings.Split("access_key=AKIA\nsecret_key=s/+=", ""), "\x00") + "\x00",
}

func TestCredentialsReadAsPeopleSaveThem(t *testing.T) {
	for _, text := range savedCredentials {
		access, secret, err := bucket.ParseCredentials([]byte(text))
		require.NoError(t, err, text)
		require.Equal(t, []string{"AKIA", "s/+="}, []string{access, secret})
	}
	for text, says := range map[string]string{
		"": "two lines",
		savedCredentials[0] + "[other]\naws_access_key_id = B": "several",
		savedCredentials[0] + "aws_session_token = t":          "expire",
		"access_key = a\nsecret_key = s # mine":                "a space",
	} {
		_, _, err := bucket.ParseCredentials([]byte(text))
		require.ErrorContains(t, err, says)
	}
}

func FuzzParseCredentials(f *testing.F) {
	for _, text := range savedCredentials {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		if access, secret, err := bucket.ParseCredentials(raw); err == nil {
			require.False(t, access == "" || secret == "" || slices.ContainsFunc([]byte(access+secret), func(b byte) bool { return b <= ' ' }))
		}
	})
}
