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
	"math/bits"
	"sync"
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
	kindBeat
)

type header struct {
	length uint32
	kind   kind
	method uint16
	call   uint32
}

func parseHeader(b *[headerSize]byte) (header, error) {
	h := header{binary.BigEndian.Uint32(b[:]), kind(b[4]), binary.BigEndian.Uint16(b[5:]), binary.BigEndian.Uint32(b[7:])}
	if h.kind < kindRequest || h.kind > kindBeat {
		return h, Errorf(Invalid, "unknown frame kind %d", h.kind)
	}
	if h.kind >= kindPing && h.length > 0 || h.kind == kindCancel && h.length > 0 {
		return h, Errorf(Invalid, "a frame of kind %d has no payload", h.kind)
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
	return h.put(make(Frame, headerSize+int(h.length)))
}

func (h header) put(frame Frame) Frame {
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

// Tailed is a message that may end in many bytes which never change. They are sent
// from where they lie, without a copy.
type Tailed interface {
	// SplitTail returns the message's encoding in two parts, or nil to be encoded as usual.
	SplitTail() (head, tail []byte)
}

// packet is a frame on its way out.
type packet struct {
	frame    Frame
	tail     []byte  // The rest of the frame.
	borrowed *[]byte // What to give back to spare once the frame is written.
}

// spare keeps buffers for frames that are sent once, by the logarithm of their size.
var spare [bits.UintSize]sync.Pool

// spareClass leaves room for a block's envelope above each power of two.
func spareClass(size int) (class, capacity int) {
	const envelope = 1 << 10
	class = bits.Len(uint(max(size-envelope-1, 0)))
	return class, 1<<class + envelope
}

// borrow returns a packet whose frame has this size, and holds whatever it last held.
func borrow(size int) packet {
	class, capacity := spareClass(size)
	buffer, ok := spare[class].Get().(*[]byte)
	if !ok {
		buffer = new(make([]byte, capacity))
	}
	return packet{frame: (*buffer)[:size], borrowed: buffer}
}

func (p packet) release() {
	if p.borrowed != nil {
		class, _ := spareClass(len(*p.borrowed))
		spare[class].Put(p.borrowed)
	}
}

// pack encodes a frame for one connection.
func pack(h header, m message) (packet, error) {
	size := m.SizeVT()
	if size < recordBytes/4 || size > MaxPayload {
		frame, err := encode(h, m)
		return packet{frame: frame}, err
	}
	if tailed, ok := m.(Tailed); ok {
		if head, tail := tailed.SplitTail(); tail != nil {
			h.length = uint32(len(head) + len(tail))
			return packet{frame: append(h.put(make(Frame, headerSize, headerSize+len(head))), head...), tail: tail}, nil
		}
	}
	p := borrow(headerSize + size)
	_, err := fill(p.frame, h, m)
	return p, err
}

// encode makes a frame that many connections can share.
func encode(h header, m message) (Frame, error) {
	size := m.SizeVT()
	if err := checkLength(size); err != nil {
		return nil, err
	}
	return fill(make(Frame, headerSize+size), h, m)
}

func fill(frame Frame, h header, m message) (Frame, error) {
	h.length = uint32(len(frame) - headerSize)
	if _, err := m.MarshalToSizedBufferVT(frame[headerSize:]); err != nil {
		return nil, fmt.Errorf("encode %T: %w", m, err)
	}
	return h.put(frame), nil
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
