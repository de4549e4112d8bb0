package process

import (
	"encoding/binary"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An event names no user. But a socket's filter runs in the process that forks or exits, so one in eBPF can ask whose that is.

// instruction is one of eBPF's. Its registers are in one byte, the destination low on a little-endian machine.
type instruction struct {
	code, registers uint8
	jump            int16
	constant        uint32
}

func registers(to, from uint8) uint8 {
	if binary.NativeEndian.Uint16([]byte{1, 0}) != 1 {
		to, from = from, to
	}
	return from<<4 | to
}

// forksAndExitsOf is forksAndExits for the processes that have one real user.
func forksAndExitsOf(user uint32) []instruction {
	const (
		result, argument, packet, kept = 0, 1, 6, 7
		getCurrentUser                 = 15 // bpf_get_current_uid_gid, whose low half is the user.
		copyRegister                   = unix.BPF_ALU64 | unix.BPF_MOV | unix.BPF_X
		setResult                      = unix.BPF_ALU64 | unix.BPF_MOV
		load                           = unix.BPF_LD | unix.BPF_ABS
		ifEqual, ifOther               = unix.BPF_JMP32 | unix.BPF_JEQ, unix.BPF_JMP32 | unix.BPF_JNE
	)
	return []instruction{
		{code: copyRegister, registers: registers(packet, argument)},
		{code: unix.BPF_JMP | unix.BPF_CALL, constant: getCurrentUser},
		{code: ifOther, constant: user, jump: 9},
		{code: load, constant: kindAt},
		{code: ifEqual, constant: highFirst(exitEvent), jump: 5},
		{code: ifOther, constant: highFirst(forkEvent), jump: 6},
		{code: load, constant: newThreadAt},
		{code: copyRegister, registers: registers(kept, result)},
		{code: load, constant: newProcessAt},
		{code: ifOther | unix.BPF_X, registers: registers(result, kept), jump: 2},
		{code: setResult, constant: eventRoom},
		{code: unix.BPF_JMP | unix.BPF_EXIT},
		{code: setResult},
		{code: unix.BPF_JMP | unix.BPF_EXIT},
	}
}

// loadFilter returns a descriptor of it. That takes CAP_BPF.
func loadFilter(program []instruction) (int, error) {
	var pinner runtime.Pinner
	defer pinner.Unpin()
	licence := new(byte)
	pinner.Pin(&program[0])
	pinner.Pin(licence)
	request := struct {
		kind, count      uint32
		program, licence uint64
	}{unix.BPF_PROG_TYPE_SOCKET_FILTER, uint32(len(program)), uint64(uintptr(unsafe.Pointer(&program[0]))), uint64(uintptr(unsafe.Pointer(licence)))}
	filter, _, errno := unix.Syscall(unix.SYS_BPF, unix.BPF_PROG_LOAD, uintptr(unsafe.Pointer(&request)), unsafe.Sizeof(request))
	if errno != 0 {
		return -1, errno
	}
	return int(filter), nil
}
