package cluster

import (
	"errors"
	"fmt"
	"math/rand"
	"syscall"
	"time"

	"cirruskv/histories/history"
	"cirruskv/histories/process"
)

// fault's inject returns with every node running and the network whole.
type fault struct {
	name   string
	inject func(*injector) error
}

// The fault budget: transient faults are unlimited. One node at a time may lose data, along with
// any transient faults, and only after the cluster has been fully replicated.
var (
	transientFaults = []fault{
		{"kill", (*injector).killNodes},
		{"kill-all", (*injector).killAllNodes},
		{"pause", (*injector).pauseProcesses},
		{"partition", (*injector).partitionNetwork},
		{"isolate-generation", (*injector).isolateGeneration},
		{"hide-controller", (*injector).hideController},
		{"lose-replies", (*injector).loseReplies},
	}
	// These start from a fully replicated cluster.
	exclusiveFaults = []fault{
		{"drain", (*injector).drainNodes},
		{"damaged-disk", (*injector).damageDisk},
		{"old-disk", (*injector).restoreOldDisk},
		{"empty-disk", (*injector).wipeDisk},
	}
	// These use the whole budget of two zones, and can take minutes.
	extendedFaults = []fault{
		{"two-empty-disks", (*injector).wipeTwoDisks},
		{"long-pause", (*injector).pausePastTrimHold},
	}
	targetRoles = []string{"log", "log", "storage", "sequencer", "commit_proxy", "resolver", "controller", "coordinator", "read_version_proxy"}
)

type injector struct {
	*Cluster
	random  *rand.Rand
	clients []*process.Process
	// maxHoldTime bounds the duration of one fault.
	maxHoldTime time.Duration
	counts      map[string]int
}

// InjectFaults injects faults in rounds that contain each kind once. It completes the first round,
// and stops after duration. It returns the number of faults of each kind.
func (c *Cluster) InjectFaults(clients []*process.Process, seed int64, duration time.Duration) (map[string]int, error) {
	i := &injector{c, rand.New(rand.NewSource(seed)), clients, 3 * time.Second, map[string]int{}}
	for index, client := range clients {
		c.network.setProcessID(len(c.nodes)+index, client.GetID())
	}
	faults := append(append([]fault(nil), transientFaults...), exclusiveFaults...)
	if c.options.HasAvailabilityZones {
		faults = append(faults, availabilityZoneFaults...)
	}
	if c.options.HasExtendedFaults {
		faults = append(faults, extendedFaults...)
	}
	deadline := time.Now().Add(duration)
	for round := 0; ; round++ {
		for _, index := range i.random.Perm(len(faults)) {
			if round > 0 && time.Now().After(deadline) {
				return i.counts, nil
			}
			i.sleepUpTo(1500 * time.Millisecond)
			if err := i.injectFault(faults[index]); err != nil {
				return i.counts, err
			}
		}
		// Every other round outlasts the read window and the timeout that replaces a coordinator.
		i.maxHoldTime = []time.Duration{14 * time.Second, 3 * time.Second}[round%2]
	}
}

func (i *injector) injectFault(f fault) error {
	i.counts[f.name]++
	if err := f.inject(i); err != nil {
		return fmt.Errorf("fault %s: %w", f.name, err)
	}
	return i.checkProcesses()
}

func (i *injector) injectTransientFault() error {
	return i.injectFault(transientFaults[i.random.Intn(len(transientFaults))])
}

// logEvent prints the clock of the server logs and that of the history.
func logEvent(format string, arguments ...any) {
	fmt.Printf("%s %d %s\n", time.Now().UTC().Format("15:04:05.000"), history.GetTime(), fmt.Sprintf(format, arguments...))
}

func (i *injector) sleepUpTo(limit time.Duration) {
	time.Sleep(time.Duration(i.random.Float64() * float64(limit)))
}

// holdFault usually outlasts the 1 s after which the controller treats a silent node as failed.
func (i *injector) holdFault() {
	time.Sleep(700 * time.Millisecond)
	i.sleepUpTo(i.maxHoldTime)
}

// chooseNodes returns count nodes, with repetitions, each of which runs a randomly chosen role.
func (i *injector) chooseNodes(count int) []int {
	current := i.getStatus()
	chosen := make([]int, count)
	for index := range chosen {
		candidates := i.findNodes(current, targetRoles[i.random.Intn(len(targetRoles))])
		if len(candidates) == 0 {
			candidates = i.getAllNodes()
		}
		chosen[index] = candidates[int(i.random.Float64()*float64(len(candidates)))]
	}
	return chosen
}

// killNodes kills up to three nodes within 100 ms of each other, which interrupts recoveries.
func (i *injector) killNodes() error {
	for _, index := range i.chooseNodes(1 + i.random.Intn(3)) {
		signal := []syscall.Signal{syscall.SIGKILL, syscall.SIGKILL, syscall.SIGKILL, syscall.SIGTERM}[i.random.Intn(4)]
		logEvent("kill: node %d, signal %d", index, signal)
		i.stopNodes([]int{index}, signal)
		i.sleepUpTo(100 * time.Millisecond)
	}
	i.holdFault()
	return i.startStoppedNodes()
}

func (i *injector) killAllNodes() error {
	logEvent("kill-all")
	i.stopNodes(i.getAllNodes(), syscall.SIGKILL)
	i.sleepUpTo(time.Second)
	return i.startStoppedNodes()
}

func (i *injector) pauseProcesses() error {
	nodes, client := i.chooseNodes(1+i.random.Intn(3)), i.random.Intn(len(i.clients))
	logEvent("pause: nodes %v, client process %d", nodes, client)
	paused := []*process.Process{i.clients[client]}
	for _, index := range nodes {
		paused = append(paused, i.nodes[index].process)
	}
	for _, child := range paused {
		child.SendSignal(syscall.SIGSTOP)
		defer child.SendSignal(syscall.SIGCONT)
	}
	i.holdFault()
	return nil
}

func (i *injector) partitionNetwork() error {
	isSeparated, isOneWay := i.addRandomClient(i.chooseNodes(1+i.random.Intn(3))), i.random.Intn(3) == 0
	logEvent("partition: endpoints %v, one-way %t", isSeparated, isOneWay)
	i.holdPartition(func(source, target int) bool {
		return isSeparated[source] != isSeparated[target] && (isSeparated[source] || !isOneWay)
	})
	return nil
}

// isolateGeneration leaves a client with the roles that could serve it a stale read version.
func (i *injector) isolateGeneration() error {
	isSeparated, _, err := i.chooseReadVersionPath()
	if err != nil {
		return err
	}
	logEvent("isolate-generation: endpoints %v", isSeparated)
	i.holdPartition(func(source, target int) bool { return isSeparated[source] != isSeparated[target] })
	return nil
}

// hideController cuts the same endpoints off from the controller alone. They do not learn of the
// next generation, but still reach the fenced logs and the storage nodes.
func (i *injector) hideController() error {
	isSeparated, controller, err := i.chooseReadVersionPath()
	if err != nil {
		return err
	}
	logEvent("hide-controller: endpoints %v, controller %d", isSeparated, controller)
	i.holdPartition(func(source, target int) bool {
		return source != target && (isSeparated[source] && target == controller || isSeparated[target] && source == controller)
	})
	return nil
}

// chooseReadVersionPath returns the endpoints of the sequencer, the read version proxies and one
// client process, and that of the controller.
func (i *injector) chooseReadVersionPath() (endpoints map[int]bool, controller int, err error) {
	if err := i.waitUntilHealthy(); err != nil {
		return nil, 0, err
	}
	current := i.getStatus()
	for _, index := range i.findNodes(current, "controller") {
		controller = index
	}
	nodes := append(i.findNodes(current, "sequencer"), i.findNodes(current, "read_version_proxy")...)
	return i.addRandomClient(nodes), controller, nil
}

// addRandomClient returns the set of the endpoints of nodes and of one client process.
func (i *injector) addRandomClient(nodes []int) map[int]bool {
	endpoints := map[int]bool{len(i.nodes) + i.random.Intn(len(i.clients)): true}
	for _, index := range nodes {
		endpoints[index] = true
	}
	return endpoints
}

// holdPartition ends the partition by delivering the delayed bytes, or by discarding them.
func (i *injector) holdPartition(isBlocked linkFilter) {
	i.network.setFilter(isBlocked)
	defer i.network.setFilter(nil)
	time.Sleep(time.Second)
	i.holdFault()
	if i.random.Intn(2) == 0 {
		logEvent("partition: reset %d connections", i.network.resetBlockedConnections())
	}
}

// loseReplies repeatedly delivers the clients' requests and discards the replies.
func (i *injector) loseReplies() error {
	if err := i.waitUntilHealthy(); err != nil {
		return err
	}
	resetCount := 0
	for repetition := 0; repetition < 4; repetition++ {
		i.sleepUpTo(400 * time.Millisecond)
		i.network.setFilter(func(_, target int) bool { return target >= len(i.nodes) })
		time.Sleep(100 * time.Millisecond)
		resetCount += i.network.resetBlockedConnections()
		i.network.setFilter(nil)
	}
	logEvent("lose-replies: reset %d connections", resetCount)
	if resetCount == 0 {
		return errors.New("the proxies identified no connection of a client, so partitions have no effect")
	}
	return nil
}

// drainNodes starts repairs, shard moves and coordinator changes, and interrupts them with a
// transient fault. Two storage nodes are more than the one spare can replace.
func (i *injector) drainNodes() error {
	if err := i.waitUntilHealthy(); err != nil {
		return err
	}
	arguments := []string{"drain"}
	for _, index := range i.random.Perm(len(i.nodes))[:2] {
		arguments = append(arguments, "--zone", i.nodes[index].name)
	}
	logEvent("%v", arguments)
	// The command fails if the drain has not finished within its timeout, and the drain continues.
	_, _ = i.runCommand(append(arguments, fmt.Sprintf("--timeout=%.2f", 0.3+i.random.Float64()))...)
	if err := i.injectTransientFault(); err != nil {
		return err
	}
	if err := i.waitUntilHealthy(); err != nil {
		return err
	}
	_, err := i.runCommand(append(arguments, "--undo")...)
	return err
}
