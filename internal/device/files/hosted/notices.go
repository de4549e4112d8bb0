package hosted

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/files/hosted/spelling"
	"vouch/internal/device/files/watch"
	"vouch/internal/wire"
)

// Socket returns where the module reaches the device that is mounted on a directory.
func Socket(mount string) string { return mount + ".sock" }

// Listen leaves it to the directory's mode to keep other logins out.
func Listen(mount string) (*net.UnixListener, error) {
	_ = os.Remove(Socket(mount)) // A crash leaves it.
	listener, err := net.ListenUnix("unixpacket", &net.UnixAddr{Name: Socket(mount)})
	if err != nil {
		return nil, err
	}
	return listener, os.Chmod(Socket(mount), 0o666)
}

// Follow hands on each batch of changes once they can be read, until it fails. The first is empty, and no later change is missed.
type Follow func(ctx context.Context, path string, each func([]watch.Change) error) error

// Serve has each Samba process that connects act for the machine, and tells it of colleagues' changes. It ends with ctx, and so do they.
func (f *FileSystem) Serve(ctx context.Context, listener *net.UnixListener, follow Follow) {
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	defer f.endRuns()
	var serving sync.WaitGroup
	defer serving.Wait()
	for {
		if conn, err := listener.AcceptUnix(); err == nil {
			serving.Go(func() { f.attend(ctx, conn, follow) })
		} else if !clock.Sleep(ctx, 100*time.Millisecond) {
			return
		}
	}
}

func (f *FileSystem) attend(ctx context.Context, conn *net.UnixConn, follow Follow) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	server, err := peerOf(conn)
	if err != nil {
		return
	}
	defer f.Connect(server)()
	_, lasts := f.reviewAccess()
	go func() {
		for lasts.Err() == nil && clock.Sleep(ctx, accessPause) {
			f.reviewAccess()
		}
		hangUp() // That closes its open files.
	}()
	go func() {
		_, _ = io.Copy(io.Discard, conn)
		hangUp()
	}()
	packets := [][]byte{{0}} // The greeting.
	// So many changes have overflowed Samba's own list too, which has the client read its directories again.
	for err = watch.ErrOverflow; errors.Is(err, watch.ErrOverflow); {
		err = follow(ctx, "", func(changes []watch.Change) error {
			for _, change := range changes {
				packets = append(packets, notices(change, f.cfg.Device)...)
			}
			for ; len(packets) > 0; packets = packets[1:] {
				if _, err := conn.Write(packets[0]); err != nil {
					return err
				}
			}
			return nil
		})
	}
}

// The actions and the filters of SMB's CHANGE_NOTIFY.
const (
	added, removed, modified         = 1, 2, 3
	fileName, directoryName          = 0x01, 0x02
	attributes, size, lastWrite, eas = 0x04, 0x08, 0x10, 0x80
)

// notices words a change as the module's struct notice. Samba tells of the machine's own, but does not know what name a conflict copy gets.
func notices(c watch.Change, self string) [][]byte {
	if c.Device == self && !strings.Contains(c.Path, "(conflict ") {
		return nil
	}
	name := uint32(fileName)
	if c.Kind == wire.Kind_DIRECTORY {
		name = directoryName
	}
	switch c.Verb {
	case watch.Delete:
		return [][]byte{notice(removed, name, c.Path)}
	case watch.Move:
		return [][]byte{notice(removed, name, c.From), notice(added, name, c.Path)}
	case watch.Attributes:
		return [][]byte{notice(modified, attributes|lastWrite|eas, c.Path)}
	case watch.Mkdir:
		return [][]byte{notice(added, name, c.Path)}
	}
	return [][]byte{notice(added, name, c.Path), notice(modified, size|lastWrite, c.Path)}
}

func notice(action, filter uint32, path string) []byte {
	return append(binary.NativeEndian.AppendUint32(binary.NativeEndian.AppendUint32(nil, action), filter), spelling.ToWire(spelling.Shown(path))...)
}
