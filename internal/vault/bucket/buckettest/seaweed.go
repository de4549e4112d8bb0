// Package buckettest gives tests each kind of bucket.
package buckettest

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"vouch/internal/vault/bucket"
)

// Each runs a test on a directory and on a real S3 server.
func Each(t *testing.T, test func(*testing.T, bucket.Address)) {
	t.Run("directory", func(t *testing.T) { test(t, bucket.Address{Place: t.TempDir()}) })
	t.Run("S3", func(t *testing.T) { test(t, Seaweed(t)) })
}

// program is where .ci/install puts it, unless it is on the path.
func program(t testing.TB) string {
	cache, _ := os.UserCacheDir() // Then only the path is searched.
	for _, name := range []string{"weed", filepath.Join(cache, "vouch", "seaweedfs", "bin", "weed")} {
		if found, err := exec.LookPath(name); err == nil {
			return found
		}
	}
	t.Skip("SeaweedFS is not installed: run .ci/install")
	return ""
}

// Seaweed runs SeaweedFS on loopback until the test ends, and returns an empty place in it.
func Seaweed(t testing.TB) bucket.Address {
	weed := program(t)
	var err error
	for range 3 { // Another process may take one of its ports first.
		var address bucket.Address
		if address, err = start(t, weed); err == nil {
			return address
		}
	}
	require.NoError(t, err)
	return bucket.Address{}
}

func start(t testing.TB, weed string) (bucket.Address, error) {
	dir, err := os.MkdirTemp("", "weed") // A socket's path must be short.
	require.NoError(t, err)
	a := bucket.Address{Place: "s3://studio/vouch", Region: "us-east-1", AccessKey: rand.Text(), SecretKey: rand.Text()}
	require.NoError(t, os.WriteFile(filepath.Join(dir, "s3.json"), fmt.Appendf(nil,
		`{"identities": [{"name": "vouch", "actions": ["Admin"], "credentials": [{"accessKey": %q, "secretKey": %q}]}]}`, a.AccessKey, a.SecretKey), 0o600))
	args := []string{
		"-logtostderr", "server", "-dir=" + dir, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3", "-s3.ip.bind=127.0.0.1", "-s3.config=s3.json",
		"-s3.port.iceberg=0", "-s3.iam=false", "-master.telemetry=false", "-master.telemetry.url=",
		"-s3.localSocket=" + filepath.Join(dir, "s3.sock"), "-filer.localSocket=" + filepath.Join(dir, "filer.sock"),
		"-master.volumeSizeLimitMB=1024", "-volume.max=40", "-volume.minFreeSpace=64MiB", "-volume.preStopSeconds=0",
	}
	var held []net.Listener
	var ports []int
	for _, flag := range []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		held, ports = append(held, listener), append(ports, listener.Addr().(*net.TCPAddr).Port)
		args = append(args, fmt.Sprintf("-%s=%d", flag, ports[len(ports)-1]))
	}
	for _, listener := range held {
		listener.Close()
	}
	log, err := os.Create(filepath.Join(dir, "log"))
	require.NoError(t, err)
	defer log.Close()
	cmd := exec.Command(weed, args...)
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = dir, []string{"HOME=" + dir, "TMPDIR=" + dir}, log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	running, ended := context.WithCancel(context.Background())
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // Its parent is this thread.
		defer ended()
		started <- cmd.Start()
		_ = cmd.Wait() // It is killed.
	}()
	require.NoError(t, <-started)
	t.Cleanup(func() {
		_ = cmd.Process.Kill() // It may have ended.
		<-running.Done()
		os.RemoveAll(dir)
		for _, port := range ports { // No flag moves these.
			sockets, _ := filepath.Glob(fmt.Sprintf("/tmp/seaweedfs-*-grpc-%d.sock", port))
			for _, socket := range sockets {
				os.Remove(socket)
			}
		}
	})
	a.Endpoint = "http://" + held[0].Addr().String()
	if err := await(running, a, held[0].Addr().String()); err != nil {
		said, _ := os.ReadFile(log.Name())
		return a, fmt.Errorf("%w\n%s", err, said[max(0, len(said)-2000):])
	}
	return a, nil
}

func await(ctx context.Context, a bucket.Address, host string) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
	defer cancel()
	client, err := minio.New(host, &minio.Options{Creds: credentials.NewStaticV4(a.AccessKey, a.SecretKey, ""), Region: a.Region, MaxRetries: 1})
	if err != nil {
		return err
	}
	b, err := bucket.Open(a)
	if err != nil {
		return err
	}
	for {
		_ = client.MakeBucket(ctx, "studio", minio.MakeBucketOptions{}) // The trial shows whether it is there.
		if err := bucket.Try(ctx, b); err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(200 * time.Millisecond)
	}
}
