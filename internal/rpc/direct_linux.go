package rpc

import (
	"io"
	"net"
	"os"
	"syscall"
)

// directConn reads and writes without telling Go's scheduler, which is safe
// because the socket never blocks. Told of a system call, the scheduler wakes
// its monitor thread, and for a small frame that costs more than the frame.
type directConn struct {
	*net.TCPConn
	raw     syscall.RawConn
	in, out transfer
}

// transfer is one direction. It lasts, so that a call allocates nothing; socket sees that calls do not overlap.
type transfer struct {
	trap   uintptr
	buffer []byte
	moved  int
	errno  syscall.Errno
	try    func(fd uintptr) bool
}

func direct(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return conn
	}
	c := &directConn{TCPConn: tcp, raw: raw, in: transfer{trap: syscall.SYS_READ}, out: transfer{trap: syscall.SYS_WRITE}}
	c.in.try, c.out.try = c.in.call, c.out.call
	return c
}

// call reports false if it has to wait for the socket.
func (t *transfer) call(fd uintptr) bool {
	for {
		if t.moved, t.errno = moveAtOnce(t.trap, fd, t.buffer); t.errno != syscall.EINTR {
			return t.errno != syscall.EAGAIN
		}
	}
}

func (t *transfer) move(name string, await func(func(uintptr) bool) error, buffer []byte) (int, error) {
	t.buffer = buffer
	err := await(t.try)
	if t.buffer = nil; err != nil {
		return 0, err
	} else if t.errno != 0 {
		return 0, os.NewSyscallError(name, t.errno)
	}
	return t.moved, nil
}

func (c *directConn) Read(b []byte) (int, error) {
	n, err := c.in.move("read", c.raw.Read, b)
	if n == 0 && err == nil && len(b) > 0 {
		return 0, io.EOF
	}
	return n, err
}

func (c *directConn) Write(b []byte) (written int, err error) {
	for written < len(b) && err == nil {
		var n int
		n, err = c.out.move("write", c.raw.Write, b[written:])
		written += n
	}
	return written, err
}

// WriteAtOnce implements hastyWriter.
func (c *directConn) WriteAtOnce(b []byte) int {
	n, _ := c.out.move("write", c.once, b)
	return n
}

// once is raw.Write without the waiting.
func (c *directConn) once(try func(fd uintptr) bool) error {
	return c.raw.Write(func(fd uintptr) bool {
		try(fd)
		return true
	})
}
