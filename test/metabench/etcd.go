package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	admin "vouch/internal/cluster"
)

// etcdValueBytes is about the size of one of Vouch's revisions.
const etcdValueBytes = 200

// etcdCluster is three members on loopback, with no TLS and no watchers, and
// every request sent straight to the leader: its cheapest arrangement.
type etcdCluster struct {
	processes
	client *http.Client
	leader string
}

func startEtcd(ctx context.Context, program, dir string) (*etcdCluster, error) {
	addresses, err := admin.FreeAddresses(6)
	if err != nil {
		return nil, err
	}
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	e := &etcdCluster{client: &http.Client{Transport: &http.Transport{Protocols: protocols}}}
	peers := fmt.Sprintf("e0=http://%s,e1=http://%s,e2=http://%s", addresses[3], addresses[4], addresses[5])
	for i := range 3 {
		name, client, peer := fmt.Sprint("e", i), "http://"+addresses[i], "http://"+addresses[3+i]
		err = errors.Join(err, e.start(ctx, true, program, "--name", name, "--data-dir", filepath.Join(dir, name),
			"--listen-client-urls", client, "--advertise-client-urls", client, "--initial-cluster", peers,
			"--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer))
	}
	for deadline := time.Now().Add(20 * time.Second); err == nil && e.leader == ""; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			err = errors.New("etcd elected no leader")
		}
		for _, address := range addresses[:3] {
			if leads(address) {
				e.leader = address
			}
		}
	}
	if err != nil {
		e.kill()
	}
	return e, err
}

func leads(address string) bool {
	response, err := (&http.Client{Timeout: time.Second}).Get("http://" + address + "/metrics")
	if err != nil {
		return false
	}
	defer response.Body.Close()
	metrics, _ := io.ReadAll(response.Body) // A short read is tried again.
	return bytes.Contains(metrics, []byte("\netcd_server_is_leader 1"))
}

func etcdVersion(program string) string {
	output, _ := exec.Command(program, "--version").Output() // Starting it reports any error.
	line, _, _ := strings.Cut(string(output), "\n")
	return "etcd " + strings.TrimPrefix(line, "etcd Version: ")
}

func field(to []byte, number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(to, number, protowire.BytesType), value)
}

// save is one compare-and-swap, over etcd's own gRPC interface. One message is
// little enough to encode here, which keeps etcd's modules out of go.mod.
func (e *etcdCluster) save(ctx context.Context, s save) error {
	key, value := fmt.Appendf(nil, "/%d/%d", s.folder, s.file), make([]byte, etcdValueBytes)
	_, _ = rand.Read(value) // It never fails.
	versionEquals := protowire.AppendVarint(protowire.AppendTag(field(nil, 3, key), 4, protowire.VarintType), uint64(s.version))
	put := field(nil, 2, field(field(nil, 1, key), 2, value))
	txn := field(field(nil, 1, versionEquals), 2, put)
	frame := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(txn))), txn...)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+e.leader+"/etcdserverpb.KV/Txn", bytes.NewReader(frame))
	if err != nil {
		return err
	}
	request.Header = http.Header{"Content-Type": {"application/grpc"}, "Te": {"trailers"}, "User-Agent": nil}
	response, err := e.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	for reply = reply[min(5, len(reply)):]; len(reply) > 0; {
		number, _, length := protowire.ConsumeField(reply)
		if number == 2 { // succeeded, which is left out when false.
			return nil
		} else if length < 0 {
			break
		}
		reply = reply[length:]
	}
	return fmt.Errorf("an uncontended swap failed: %s%s", response.Header.Get("Grpc-Message"), response.Trailer.Get("Grpc-Message"))
}
