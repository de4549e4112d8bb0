package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"vouch/internal/blockcodec"
	"vouch/internal/clock"
	"vouch/internal/sim/workload"
	"vouch/internal/wire"
)

// revisionBytes stands for the metadata that goes with a save.
const revisionBytes = 200

// playOnNATS gives each device a connection and each folder a subject. A save is one message, as large as Vouch's would be.
func playOnNATS(ctx context.Context, root string, plan *workload.Plan) (cost, error) {
	ctx, fail := context.WithCancelCause(ctx)
	server, address, err := startNATS(ctx, root)
	if err != nil {
		fail(err)
		return cost{}, err
	}
	defer func() { fail(nil); _ = server.Wait() }() // It reports the kill.
	var delivered atomic.Int64
	clients, err := connectAll(ctx, address, plan, func() { delivered.Add(1) }, fail)
	if err != nil {
		return cost{}, err
	}
	sizes, payload := travelling{}, make([]byte, 0)
	before, began, expected := cpuSeconds(server), time.Now(), int64(0)
	for save := range plan.AllSaves() {
		size := revisionBytes + sizes.of(save)
		if size > len(payload) {
			payload = make([]byte, size)
		}
		clock.Sleep(ctx, time.Until(began.Add(save.Due)))
		expected += int64(len(plan.Shares[save.Folder].Members) - 1)
		go clients[save.Device].send(fmt.Appendf(nil, "PUB f%d %d\r\n", save.Folder, size), payload[:size], []byte("\r\n"))
	}
	for deadline := time.Now().Add(time.Minute); delivered.Load() < expected; time.Sleep(10 * time.Millisecond) {
		if ctx.Err() != nil || time.Now().After(deadline) {
			return cost{}, errors.Join(fmt.Errorf("nats-server made %d of %d deliveries", delivered.Load(), expected), context.Cause(ctx))
		}
	}
	return cost{float64(expected) / time.Since(began).Seconds(), (cpuSeconds(server) - before) * 1e6 / float64(expected)}, nil
}

// travelling remembers the compressed size of text, for each plain size.
type travelling map[int64]int

func (t travelling) of(save workload.Save) int {
	content := save.Content
	switch save.Kind {
	case workload.Patch, workload.Append:
		return workload.EditBytes
	case workload.Create, workload.Replace, workload.Overwrite:
		if !content.Text {
			return int(content.Size)
		}
		if t[content.Size] == 0 {
			for i := range content.Blocks() {
				t[content.Size] += len(blockcodec.Encode(wire.Hash{}, content.Block(i)).Data)
			}
		}
		return t[content.Size]
	default:
		return 0
	}
}

func startNATS(ctx context.Context, root string) (server *exec.Cmd, address string, err error) {
	if err := writeCertificate(filepath.Join(root, "nats.pem")); err != nil {
		return nil, "", err
	}
	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, "", err
	}
	address = free.Addr().String()
	free.Close()
	settings := fmt.Sprintf("listen: %q\nmax_payload: 32MB\nmax_pending: 256MB\ntls { cert_file: nats.pem, key_file: nats.pem, timeout: 30 }\n", address)
	if err := os.WriteFile(filepath.Join(root, "nats.conf"), []byte(settings), 0o600); err != nil {
		return nil, "", err
	}
	server = exec.CommandContext(ctx, *natsProgram, "-c", "nats.conf")
	server.Dir = root
	return server, address, server.Start()
}

// cpuSeconds is zero for a server that has died, which fails the run anyway.
func cpuSeconds(server *exec.Cmd) float64 {
	process, _ := procfs.NewProc(server.Process.Pid)
	stat, _ := process.Stat()
	return stat.CPUTime()
}

func connectAll(ctx context.Context, address string, plan *workload.Plan, delivered func(), fail func(error)) ([]*client, error) {
	subjects := make([][]byte, plan.Devices)
	for folder, share := range plan.Shares {
		for _, device := range share.Members {
			subjects[device] = fmt.Appendf(subjects[device], "SUB f%d %d\r\n", folder, folder)
		}
	}
	clients := make([]*client, plan.Devices)
	var group errgroup.Group
	group.SetLimit(16)
	for device := range clients {
		group.Go(func() (err error) {
			c, err := connect(ctx, address, subjects[device])
			if err == nil {
				clients[device] = c
				go func() { fail(c.read(delivered)) }()
			}
			return err
		})
	}
	return clients, group.Wait()
}

// client speaks just enough of NATS's protocol.
type client struct {
	conn net.Conn
	in   *bufio.Reader
}

func connect(ctx context.Context, address string, subscriptions []byte) (*client, error) {
	raw, err := net.Dial("tcp", address)
	for began := time.Now(); err != nil && time.Since(began) < 10*time.Second && ctx.Err() == nil; raw, err = net.Dial("tcp", address) {
		time.Sleep(50 * time.Millisecond) // The server may still be starting.
	}
	if err != nil {
		return nil, errors.Join(err, context.Cause(ctx))
	}
	if _, err := bufio.NewReader(raw).ReadString('\n'); err != nil { // Its INFO precedes TLS.
		return nil, err
	}
	conn := tls.Client(raw, &tls.Config{RootCAs: trusted, ServerName: serverName})
	c := &client{conn: conn, in: bufio.NewReader(conn)}
	c.send([]byte("CONNECT {\"verbose\":false,\"echo\":false,\"protocol\":1}\r\n"), subscriptions, []byte("PING\r\n"))
	for {
		if line, err := c.in.ReadString('\n'); err != nil || line == "PONG\r\n" {
			return c, err
		}
	}
}

// send leaves it to read to notice a failure.
func (c *client) send(parts ...[]byte) {
	_, _ = c.conn.Write(slices.Concat(parts...))
}

func (c *client) read(delivered func()) error {
	for {
		line, err := c.in.ReadString('\n')
		if err != nil {
			return err
		}
		switch words := strings.Fields(line); words[0] {
		case "PING":
			go c.send([]byte("PONG\r\n"))
		case "-ERR":
			return errors.New(line)
		case "MSG":
			size, err := strconv.Atoi(words[len(words)-1])
			if err != nil {
				return err
			}
			if _, err := io.CopyN(io.Discard, c.in, int64(size+len("\r\n"))); err != nil {
				return err
			}
			delivered()
		}
	}
}
