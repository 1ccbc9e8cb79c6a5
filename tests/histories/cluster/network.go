package cluster

import (
	"net"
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
	connections map[*connection]bool
	// processIDs maps each endpoint to its current process id.
	processIDs sync.Map
}

func newNetwork() *network {
	n := &network{connections: map[*connection]bool{}}
	n.changed = sync.NewCond(&n.mutex)
	return n
}

func (n *network) setProcessID(endpoint, processID int) {
	n.processIDs.Store(endpoint, processID)
}

// setFilter replaces the partition; nil ends it.
func (n *network) setFilter(isBlocked linkFilter) {
	n.identifyUnknownSources()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isBlocked = isBlocked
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
		go n.forwardConnection(socket, target, serverAddress)
	}
}

func (n *network) forwardConnection(socket net.Conn, target int, serverAddress string) {
	c := &connection{socket: socket, source: n.identifySource(socket), target: target}
	n.mutex.Lock()
	n.connections[c] = true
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

// identifyUnknownSources covers the connections that a process opened before its setProcessID call.
// No partition would affect them otherwise.
func (n *network) identifyUnknownSources() {
	for _, c := range n.listUnidentifiedConnections() {
		source := n.identifySource(c.socket)
		n.mutex.Lock()
		c.source = source
		n.mutex.Unlock()
	}
}

func (n *network) listUnidentifiedConnections() (unidentified []*connection) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for c := range n.connections {
		if c.source == unknownEndpoint {
			unidentified = append(unidentified, c)
		}
	}
	return unidentified
}

// identifySource returns the endpoint that opened socket. All endpoints connect from 127.0.0.1, so
// only the owner of the socket tells them apart.
func (n *network) identifySource(socket net.Conn) int {
	source := unknownEndpoint
	if inode, err := findPeerInode(socket); err == nil {
		n.processIDs.Range(func(endpoint, processID any) bool {
			if hasSocket(processID.(int), inode) {
				source = endpoint.(int)
			}
			return source == unknownEndpoint
		})
	}
	return source
}
