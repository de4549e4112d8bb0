// Package proxy connects through the HTTP proxy that the environment names. It links no HTTP client, which would stay in an idle device's memory.
package proxy

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/textproto"
	"net/url"
	"os"
	"regexp"
	"strings"
	"time"

	"golang.org/x/net/http/httpproxy"

	"vouch/internal/quiet"
)

const longestAnswer = 64 << 10

// Network opens a plain connection.
type Network = func(ctx context.Context, address string) (net.Conn, error)

// Dial tries the proxy for an address, if it has one, and then the direct way: a laptop keeps its variables when it leaves the office.
// A way counts only once greet has succeeded on it, since a proxy that filters TLS agrees first, and then cuts the tunnel.
func Dial[C any](ctx context.Context, direct Network, address string, greet func(net.Conn, error) (C, error)) (C, error) {
	proxy, err := choose(os.Getenv, address)
	if proxy == nil && err == nil {
		return greet(direct(ctx, address))
	} else if err == nil {
		conn, failure := greet(through(ctx, direct, proxy, address))
		if failure == nil {
			return conn, nil
		}
		err = fmt.Errorf("through the proxy %s: %w", proxy.Host, failure)
	}
	conn, failure := greet(direct(ctx, address))
	if failure != nil {
		return conn, fmt.Errorf("%w; and directly: %w", err, failure)
	}
	return conn, nil
}

// choose returns nil if the address needs no proxy. Its errors leave out the variable's text, which may hold a password.
func choose(getenv func(string) string, address string) (*url.URL, error) {
	named, err := normalize(cmp.Or(getenv("HTTPS_PROXY"), getenv("https_proxy"), getenv("ALL_PROXY"), getenv("all_proxy")))
	if err != nil {
		return nil, err
	}
	exempt, target := cmp.Or(getenv("NO_PROXY"), getenv("no_proxy")), &url.URL{Scheme: "https", Host: address}
	// The library exempts this machine, but a proxy that runs here means the same by it.
	isHere := isLoopback(target.Hostname())
	if isHere {
		target.Host = "here"
		for entry := range strings.SplitSeq(exempt, ",") {
			if host, _, _ := strings.Cut(strings.TrimSpace(entry), "/"); isLoopback(host) || host == address {
				return nil, nil
			}
		}
	}
	config := httpproxy.Config{HTTPSProxy: named, NoProxy: exempt}
	switch proxy, _ := config.ProxyFunc()(target); { // It fails only in a CGI script.
	case proxy == nil, isHere && !isLoopback(proxy.Hostname()):
		return nil, nil
	case proxy.Scheme != "http" && proxy.Scheme != "https":
		return nil, fmt.Errorf("the proxy must be http or https, not %s", proxy.Scheme)
	default:
		return proxy, nil
	}
}

var addressParts = regexp.MustCompile(`(?s)^(\w+://)?(?:([^:]*)(?::(.*))?@)?([^@]*)$`)

// normalize takes all before the last @ for credentials, escaped or not. The library would find a host in a password with a bare / or #.
func normalize(text string) (string, error) {
	if text == "" {
		return "", nil
	}
	parts := addressParts.FindStringSubmatch(text) // Any text matches.
	proxy, err := url.Parse(cmp.Or(parts[1], "http://") + parts[4])
	if err != nil || proxy.Host == "" {
		return "", errors.New("the proxy is not an address such as http://user:password@host:3128")
	} else if strings.Contains(text, "@") {
		proxy.User = url.UserPassword(unescaped(parts[2]), unescaped(parts[3]))
	}
	return proxy.String(), nil
}

func unescaped(text string) string {
	plain, _ := url.PathUnescape(text)
	return cmp.Or(plain, text)
}

func isLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

func through(ctx context.Context, direct Network, proxy *url.URL, address string) (net.Conn, error) {
	patience := quiet.Opening
	if deadline, bounded := ctx.Deadline(); bounded {
		patience = min(patience, time.Until(deadline)*2/3) // The rest is for the direct way.
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	raw, err := direct(ctx, net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), proxy.Scheme)))
	if err != nil {
		return nil, err
	}
	conn, spare := raw, context.AfterFunc(ctx, func() { raw.Close() })
	if proxy.Scheme == "https" {
		conn = tls.Client(raw, &tls.Config{ServerName: proxy.Hostname()})
	}
	if err = connect(conn, proxy.User, address); !spare() || err != nil {
		raw.Close()
		return nil, cmp.Or(ctx.Err(), err)
	}
	return conn, nil
}

// connect can read no further than the answer, since the far end waits for the client's greeting.
func connect(conn net.Conn, user *url.Userinfo, address string) error {
	request := fmt.Sprintf("CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\n", address)
	if password, _ := user.Password(); user != nil {
		request += "Proxy-Authorization: Basic " + base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)) + "\r\n"
	}
	if _, err := io.WriteString(conn, request+"\r\n"); err != nil {
		return err
	}
	answer := textproto.NewReader(bufio.NewReader(io.LimitReader(conn, longestAnswer)))
	line, err := answer.ReadLine()
	if err != nil {
		return err
	} else if version, status, _ := strings.Cut(line, " "); !strings.HasPrefix(version, "HTTP/") || !strings.HasPrefix(status, "2") {
		return fmt.Errorf("it answered %.100q", line)
	}
	_, err = answer.ReadMIMEHeader()
	return err
}
