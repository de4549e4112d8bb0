//go:build !linux || race

package rpc

import "net"

func direct(conn net.Conn) net.Conn { return conn }
