package disk

import "unsafe"

// PageSize is the unit of a write to a file opened with Direct: of its offset, its length and its address.
const PageSize = 4096

// DirectBuffer returns memory that a file opened with Direct can be written from.
func DirectBuffer(size int) []byte {
	buffer := make([]byte, size+PageSize)
	skip := int(-uintptr(unsafe.Pointer(&buffer[0])) & (PageSize - 1))
	return buffer[skip : skip+size : skip+size]
}
