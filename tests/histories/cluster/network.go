package cluster

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
)

// unknownEndpoint is the source of a connection of a process that is neither node nor client.
const unknownEndpoint = -1

// linkFilter reports whether bytes from endpoint source to endpoint target are blocked. The
// endpoints are the nodes, followed by the client processes.
type linkFilter func(source, target int) bool

// connection is a proxied TCP connection that endpoint source opened to node target.
type connection struct {
	socket   net.Conn
	source   int
	target   int
	isClosed bool
}

// network is a TCP proxy in front of each node. As TCP does in a partition, a blocked link delays
// bytes and the end of the stream, and drops nothing.
type network struct {
	mutex       sync.Mutex
	changed     *sync.Cond
	isBlocked   linkFilter
	processIDs  map[int]int
	connections map[*connection]bool
}

func newNetwork() *network {
	n := &network{processIDs: map[int]int{}, connections: map[*connection]bool{}}
	n.changed = sync.NewCond(&n.mutex)
	return n
}

func (n *network) setProcessID(endpoint, processID int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.processIDs[endpoint] = processID
}

// setFilter replaces the partition; nil ends it.
func (n *network) setFilter(isBlocked linkFilter) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isBlocked = isBlocked
	n.identifySources()
	n.changed.Broadcast()
}

// resetBlockedConnections discards the delayed bytes, and returns the number of connections closed.
func (n *network) resetBlockedConnections() (resetCount int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for c := range n.connections {
		if n.isLinkBlocked(c.source, c.target) || n.isLinkBlocked(c.target, c.source) {
			c.isClosed = true
			c.socket.Close()
			resetCount++
		}
	}
	n.changed.Broadcast()
	return resetCount
}

func (n *network) isLinkBlocked(source, target int) bool {
	return n.isBlocked != nil && source != unknownEndpoint && target != unknownEndpoint && n.isBlocked(source, target)
}

// serveProxy forwards the connections of listener to node target, until listener is closed.
func (n *network) serveProxy(listener net.Listener, target int, serverAddress string) {
	for {
		socket, err := listener.Accept()
		if err != nil {
			return
		}
		go n.forwardConnection(&connection{socket: socket, source: unknownEndpoint, target: target}, serverAddress)
	}
}

func (n *network) forwardConnection(c *connection, serverAddress string) {
	n.mutex.Lock()
	n.connections[c] = true
	n.identifySources()
	n.mutex.Unlock()
	defer func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.connections, c)
		c.isClosed = true
		c.socket.Close()
		n.changed.Broadcast()
	}()
	if !n.waitForLink(c, false) || !n.waitForLink(c, true) {
		return
	}
	server, err := net.Dial("tcp", serverAddress)
	if err != nil {
		return
	}
	defer server.Close()
	ended := make(chan struct{}, 2)
	go func() { n.copyBytes(c, c.socket, server, false); ended <- struct{}{} }()
	go func() { n.copyBytes(c, server, c.socket, true); ended <- struct{}{} }()
	<-ended
}

func (n *network) copyBytes(c *connection, input, output net.Conn, isReply bool) {
	buffer := make([]byte, 64<<10)
	for {
		size, err := input.Read(buffer)
		if !n.waitForLink(c, isReply) || err != nil {
			return
		}
		if _, err := output.Write(buffer[:size]); err != nil {
			return
		}
	}
}

// waitForLink waits until one direction of c is not blocked. It returns false once c is closed.
func (n *network) waitForLink(c *connection, isReply bool) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for !c.isClosed && (isReply && n.isLinkBlocked(c.target, c.source) || !isReply && n.isLinkBlocked(c.source, c.target)) {
		n.changed.Wait()
	}
	return !c.isClosed
}

// identifySources finds the child process that opened each connection. All of them connect from
// 127.0.0.1, so only the socket inodes in /proc tell them apart. Only a partition needs the result.
func (n *network) identifySources() {
	if n.isBlocked == nil {
		return
	}
	endpointsBySocket := map[string]int{}
	for endpoint, processID := range n.processIDs {
		descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", processID))
		for _, descriptor := range descriptors {
			if name, err := os.Readlink(descriptor); err == nil {
				endpointsBySocket[name] = endpoint
			}
		}
	}
	socketsByPorts := readSocketTable()
	for c := range n.connections {
		ports := [2]int{c.socket.RemoteAddr().(*net.TCPAddr).Port, c.socket.LocalAddr().(*net.TCPAddr).Port}
		if endpoint, isFound := endpointsBySocket[socketsByPorts[ports]]; isFound {
			c.source = endpoint
		}
	}
}

// readSocketTable maps a local and a remote port to the socket's name in /proc/PID/fd.
func readSocketTable() map[[2]int]string {
	const localColumn, remoteColumn, inodeColumn = 1, 2, 9
	parsePort := func(address string) int {
		_, digits, _ := strings.Cut(address, ":")
		port, _ := strconv.ParseUint(digits, 16, 16)
		return int(port)
	}
	table, err := os.ReadFile("/proc/self/net/tcp")
	if err != nil {
		panic(err)
	}
	sockets := map[[2]int]string{}
	for _, line := range strings.Split(string(table), "\n") {
		if fields := strings.Fields(line); len(fields) > inodeColumn && fields[inodeColumn] != "0" {
			sockets[[2]int{parsePort(fields[localColumn]), parsePort(fields[remoteColumn])}] = "socket:[" + fields[inodeColumn] + "]"
		}
	}
	return sockets
}
