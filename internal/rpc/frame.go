// Package rpc carries calls and pushes over one mutual-TLS connection.
//
// The handshake names the protocol version. After it, both sides send frames:
//
//	length u32 | kind u8 | method u16 | call u32 | length bytes of protobuf
//
// Numbers are big-endian. Calls overlap freely; pushes keep their order.
package rpc

import (
	"encoding/binary"
	"fmt"
)

// Protocol is the version that both ends must offer in the TLS handshake.
const Protocol = "vouch/1"

// MaxPayload is the largest message, in bytes.
const MaxPayload = 32 << 20

const headerSize = 11

type kind uint8

const (
	kindRequest kind = iota + 1
	kindReply
	kindError
	kindCancel
	kindPush
	kindPing
	kindPong
)

type header struct {
	length uint32
	kind   kind
	method uint16
	call   uint32
}

func parseHeader(b *[headerSize]byte) (header, error) {
	h := header{binary.BigEndian.Uint32(b[:]), kind(b[4]), binary.BigEndian.Uint16(b[5:]), binary.BigEndian.Uint32(b[7:])}
	if h.kind < kindRequest || h.kind > kindPong {
		return h, Errorf(Invalid, "unknown frame kind %d", h.kind)
	}
	return h, checkLength(int(h.length))
}

func checkLength(length int) error {
	if length > MaxPayload {
		return Errorf(Invalid, "a message of %d bytes is over the limit of %d", length, MaxPayload)
	}
	return nil
}

// Frame is an encoded frame. It is never changed, so many connections can share it.
type Frame []byte

// newFrame returns a frame whose payload is still to be filled in.
func newFrame(h header) Frame {
	frame := make(Frame, headerSize+int(h.length))
	binary.BigEndian.PutUint32(frame, h.length)
	frame[4] = byte(h.kind)
	binary.BigEndian.PutUint16(frame[5:], h.method)
	binary.BigEndian.PutUint32(frame[7:], h.call)
	return frame
}

// message is what the protobuf generator gives every type in package wire.
type message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
	UnmarshalVTUnsafe([]byte) error
}

func encode(h header, m message) (Frame, error) {
	size := m.SizeVT()
	if err := checkLength(size); err != nil {
		return nil, err
	}
	h.length = uint32(size)
	frame := newFrame(h)
	if _, err := m.MarshalToSizedBufferVT(frame[headerSize:]); err != nil {
		return nil, fmt.Errorf("encode %T: %w", m, err)
	}
	return frame, nil
}

// decode reads a T. With alias set its byte fields point into payload, which
// spares copying a block but keeps the whole frame alive as long as they are.
func decode[T any](payload []byte, alias bool) (*T, error) {
	value := new(T)
	m := any(value).(message)
	unmarshal := m.UnmarshalVT
	if alias {
		unmarshal = m.UnmarshalVTUnsafe
	}
	if err := unmarshal(payload); err != nil {
		return nil, Errorf(Invalid, "malformed %T: %v", value, err)
	}
	return value, nil
}
