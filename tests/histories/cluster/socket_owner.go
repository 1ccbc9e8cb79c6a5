package cluster

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"unsafe"
)

// socketQuery is a netlink header followed by struct inet_diag_req_v2; see sock_diag(7).
type socketQuery struct {
	header                      syscall.NlMsghdr
	family, protocol, _, _      uint8
	states                      uint32
	localPort, remotePort       [2]byte
	localAddress, remoteAddress [16]byte
	_                           uint32
	cookie                      [2]uint32
}

// socketReply is a netlink header followed by struct inet_diag_msg, whose last field is the inode.
type socketReply struct {
	header syscall.NlMsghdr
	_      [68]byte
	inode  uint32
}

// findPeerInode returns the inode of the other end of an IPv4 loopback connection. One sock_diag
// query replaces /proc/net/tcp, which takes a second to read on a machine with many sockets.
func findPeerInode(socket net.Conn) (uint32, error) {
	const sockDiagByFamily, allBits = 20, ^uint32(0)
	query := socketQuery{family: syscall.AF_INET, protocol: syscall.IPPROTO_TCP, states: allBits, cookie: [2]uint32{allBits, allBits}}
	query.header = syscall.NlMsghdr{Len: uint32(unsafe.Sizeof(query)), Type: sockDiagByFamily, Flags: syscall.NLM_F_REQUEST}
	peer, self := socket.RemoteAddr().(*net.TCPAddr), socket.LocalAddr().(*net.TCPAddr)
	binary.BigEndian.PutUint16(query.localPort[:], uint16(peer.Port))
	binary.BigEndian.PutUint16(query.remotePort[:], uint16(self.Port))
	copy(query.localAddress[:], peer.IP.To4())
	copy(query.remoteAddress[:], self.IP.To4())

	descriptor, err := syscall.Socket(syscall.AF_NETLINK, syscall.SOCK_DGRAM|syscall.SOCK_CLOEXEC, syscall.NETLINK_INET_DIAG)
	if err != nil {
		return 0, err
	}
	defer syscall.Close(descriptor)
	if _, err := syscall.Write(descriptor, unsafe.Slice((*byte)(unsafe.Pointer(&query)), unsafe.Sizeof(query))); err != nil {
		return 0, err
	}
	var reply socketReply
	if _, err := syscall.Read(descriptor, unsafe.Slice((*byte)(unsafe.Pointer(&reply)), unsafe.Sizeof(reply))); err != nil {
		return 0, err
	}
	if reply.header.Type != sockDiagByFamily {
		return 0, fmt.Errorf("sock_diag finds no socket at %s", peer)
	}
	return reply.inode, nil
}

// hasSocket reports whether the process processID has the socket with inode open.
func hasSocket(processID int, inode uint32) bool {
	socketName := fmt.Sprintf("socket:[%d]", inode)
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", processID))
	for _, descriptor := range descriptors {
		if name, _ := os.Readlink(descriptor); name == socketName {
			return true
		}
	}
	return false
}
