// Package cluster runs cirruskv servers on loopback behind proxies, and injects faults into them.
package cluster

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"cirruskv/histories/process"
)

const (
	coordinatorCount = 5
	replicaCount     = 3
)

// operatorDelay is how long the status must name a command before completeRecovery runs it.
const operatorDelay = 3 * time.Second

// Options configures a triple-replicated cluster. Each node is a zone and accepts every role.
type Options struct {
	Executable       string
	Directory        string
	NodeCount        int
	CommitProxyCount int
	LogGroupCount    int
	// PortRange has the form FIRST-LAST.
	PortRange string
	// Timeout bounds each wait for the cluster.
	Timeout time.Duration
	// HasExtendedFaults adds extendedFaults to each round.
	HasExtendedFaults bool
	// HasAvailabilityZones spreads the nodes over three, and adds availabilityZoneFaults.
	HasAvailabilityZones bool
}

type node struct {
	name          string
	directory     string
	listenAddress string
	proxy         net.Listener
	// process is nil while the node is stopped on purpose.
	process *process.Process
}

// Cluster is a set of server processes.
type Cluster struct {
	options Options
	nodes   []*node
	network *network
}

type status struct {
	Available       bool
	FullyReplicated bool `json:"fully_replicated"`
	Problems        []string
	Recovery        struct {
		Phase      string
		WaitingFor string `json:"waiting_for"`
		LastError  string `json:"last_error"`
	}
	Nodes []struct {
		ProcessID int `json:"pid"`
		Alive     bool
		Roles     []string
		Metrics   []struct {
			Role           string
			Generation     float64
			TrimmedVersion float64 `json:"trimmed_version"`
		}
	}
	RoleCounts struct {
		LogGroup int `json:"log_group"`
	} `json:"role_counts"`
	FaultTolerance struct {
		AvailabilityZones          int `json:"availability_zones"`
		ZonesAfterAvailabilityZone int `json:"zones_after_availability_zone"`
	} `json:"fault_tolerance"`
	Generation              int64
	RetainedGenerationCount int   `json:"retained_generation_count"`
	CommittedVersion        int64 `json:"committed_version"`
}

// StartCluster returns once the new cluster is fully replicated.
func StartCluster(options Options) (*Cluster, error) {
	c := &Cluster{options: options, network: newNetwork()}
	listeners, err := listenOnFreePorts(options.PortRange, 2*options.NodeCount)
	if err != nil {
		return nil, err
	}
	var addresses []string
	for index := 0; index < options.NodeCount; index++ {
		name, server := fmt.Sprintf("node-%d", index), listeners[2*index]
		n := &node{name, filepath.Join(options.Directory, name), server.Addr().String(), listeners[2*index+1], nil}
		server.Close()
		go c.network.serveProxy(n.proxy, index, n.listenAddress)
		c.nodes, addresses = append(c.nodes, n), append(addresses, n.proxy.Addr().String())
	}
	connectionString := fmt.Sprintf("histories-%d@%s\n", os.Getpid(), strings.Join(addresses[:coordinatorCount], ","))
	if err := os.WriteFile(c.GetClusterFile(), []byte(connectionString), 0o644); err != nil {
		return nil, err
	}
	if err := c.startStoppedNodes(); err != nil {
		return nil, err
	}
	if _, err := c.runCommand("create", fmt.Sprint("--replicas=", replicaCount), "--resolvers=2",
		fmt.Sprint("--commit-proxies=", options.CommitProxyCount), fmt.Sprint("--log-groups=", options.LogGroupCount),
		"--read-version-proxies=2", "--spare-storage-nodes=1"); err != nil {
		return nil, err
	}
	return c, c.waitUntilHealthy()
}

func listenOnFreePorts(portRange string, count int) ([]net.Listener, error) {
	var firstPort, lastPort int
	if _, err := fmt.Sscanf(portRange, "%d-%d", &firstPort, &lastPort); err != nil || firstPort > lastPort {
		return nil, fmt.Errorf("port range %q does not have the form FIRST-LAST", portRange)
	}
	var listeners []net.Listener
	for _, offset := range rand.New(rand.NewSource(time.Now().UnixNano())).Perm(lastPort - firstPort + 1) {
		if listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", firstPort+offset)); err == nil {
			if listeners = append(listeners, listener); len(listeners) == count {
				return listeners, nil
			}
		}
	}
	return nil, fmt.Errorf("port range %s has fewer than %d free ports", portRange, count)
}

// GetClusterFile returns the path of the cluster file, which names the proxies.
func (c *Cluster) GetClusterFile() string {
	return filepath.Join(c.options.Directory, "cirruskv.cluster")
}

// Stop kills all nodes and closes the proxies.
func (c *Cluster) Stop() {
	c.stopNodes(c.getAllNodes(), syscall.SIGKILL)
	for _, n := range c.nodes {
		n.proxy.Close()
	}
}

// runCommand runs a cirruskv subcommand and returns its standard output.
func (c *Cluster) runCommand(arguments ...string) ([]byte, error) {
	deadline, cancel := context.WithTimeout(context.Background(), c.options.Timeout)
	defer cancel()
	command := exec.CommandContext(deadline, c.options.Executable, append(arguments, "--cluster-file", c.GetClusterFile())...)
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("cirruskv %s: %w\n%s%s", arguments[0], err, output, &errorOutput)
	}
	return output, err
}

// getStatus returns the zero value if no node answers.
func (c *Cluster) getStatus() status {
	var result status
	output, _ := c.runCommand("status", "--json")
	_ = json.Unmarshal(output, &result)
	return result
}

// waitUntilHealthy waits for full replication, in a status that includes every current process.
func (c *Cluster) waitUntilHealthy() error {
	return c.waitForStatus("fully replicated", c.isHealthy)
}

func (c *Cluster) isHealthy(current status) bool {
	return current.Available && current.FullyReplicated && len(c.findNodes(current, "")) == len(c.nodes)
}

// waitForStatus polls until isExpected returns true. The error after a timeout names condition.
func (c *Cluster) waitForStatus(condition string, isExpected func(status) bool) error {
	for deadline := time.Now().Add(c.options.Timeout); ; time.Sleep(200 * time.Millisecond) {
		if err := c.checkProcesses(); err != nil {
			return err
		}
		current := c.getStatus()
		if isExpected(current) {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("the cluster is not %s after %s: %+v", condition, c.options.Timeout, current)
		}
	}
}

// diskLoss is what a fault has removed or damaged. An older version of a file is not a loss.
type diskLoss struct {
	hasCoordinator bool
	hasLog         bool
}

// completeRecovery runs the commands that the status names for loss, until a recovery completes.
// After a restart of all nodes, the cluster waits for each lost disk of a coordinator or a log.
func (c *Cluster) completeRecovery(loss diskLoss) error {
	lastAdvice, adviceTime := "", time.Now()
	for deadline := time.Now().Add(c.options.Timeout); ; time.Sleep(200 * time.Millisecond) {
		if err := c.checkProcesses(); err != nil {
			return err
		}
		current := c.getStatus()
		if current.Recovery.Phase == "complete" {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("the cluster has not recovered after %s: %+v", c.options.Timeout, current)
		}
		advice := findAdvisedCommand(current, loss)
		if advice != lastAdvice {
			lastAdvice, adviceTime = advice, time.Now()
		} else if advice != "" && time.Since(adviceTime) >= operatorDelay {
			// The command fails if the recovery has just completed by itself.
			logEvent("operator: %s, error %v", advice, c.runAdvisedCommand(advice))
			lastAdvice = ""
		}
	}
}

// findAdvisedCommand returns the subcommand that the blocked recovery names for loss, or "".
func findAdvisedCommand(current status, loss diskLoss) string {
	if loss.hasLog && strings.Contains(current.Recovery.WaitingFor, "cirruskv recover") {
		return "recover"
	}
	if loss.hasCoordinator && current.Recovery.Phase == "claim" && strings.Contains(current.Recovery.LastError, "cirruskv force-coordinators") {
		return "force-coordinators"
	}
	return ""
}

// runAdvisedCommand keeps the addresses of the coordinators.
func (c *Cluster) runAdvisedCommand(name string) error {
	arguments := []string{name, "--accept-data-loss"}
	if name == "force-coordinators" {
		content, err := os.ReadFile(c.GetClusterFile())
		if err != nil {
			return err
		}
		_, addresses, _ := strings.Cut(strings.TrimSpace(string(content)), "@")
		arguments = append(arguments, strings.Split(addresses, ",")...)
	}
	_, err := c.runCommand(arguments...)
	return err
}

// VerifyReplicas waits for full replication and runs `cirruskv verify`.
func (c *Cluster) VerifyReplicas() error {
	if err := c.waitUntilHealthy(); err != nil {
		return err
	}
	output, err := c.runCommand("verify")
	if err == nil {
		logEvent("verify: %s", strings.TrimSpace(string(output)))
	}
	return err
}

// findNodes returns the indexes of the live nodes that run role, or of all live nodes if it is "".
func (c *Cluster) findNodes(current status, role string) []int {
	var indexes []int
	for _, reported := range current.Nodes {
		hasRole := role == ""
		for _, reportedRole := range reported.Roles {
			hasRole = hasRole || reportedRole == role
		}
		for index, n := range c.nodes {
			if hasRole && reported.Alive && n.process != nil && n.process.GetID() == reported.ProcessID {
				indexes = append(indexes, index)
			}
		}
	}
	return indexes
}

func (c *Cluster) getAllNodes() []int {
	indexes := make([]int, len(c.nodes))
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

// checkProcesses fails if a node has exited by itself, for which no injected fault is a reason.
func (c *Cluster) checkProcesses() error {
	for _, n := range c.nodes {
		if n.process != nil && n.process.HasExited() {
			return fmt.Errorf("%s exited by itself: %v", n.name, n.process.WaitForExit(c.options.Timeout))
		}
	}
	return nil
}

func (c *Cluster) startStoppedNodes() error {
	for index, n := range c.nodes {
		if n.process != nil {
			continue
		}
		command := exec.Command(c.options.Executable, "server", "--cluster-file", c.GetClusterFile(),
			"--listen", n.listenAddress, "--public-address", n.proxy.Addr().String(),
			"--data-directory", n.directory, "--zone", n.name, "--memory", "256MiB")
		if c.options.HasAvailabilityZones {
			command.Args = append(command.Args, "--availability-zone", getAvailabilityZone(index))
		}
		child, err := process.StartProcess(command, n.directory+".log")
		if err != nil {
			return err
		}
		n.process = child
		c.network.setProcessID(index, child.GetID())
	}
	return nil
}

// stopNodes signals all the nodes, then waits for their exit. A node that has already exited by
// itself stays as it is, for checkProcesses to report.
func (c *Cluster) stopNodes(indexes []int, signal syscall.Signal) {
	var stopping []*process.Process
	for _, index := range indexes {
		if n := c.nodes[index]; n.process != nil && !n.process.HasExited() {
			n.process.SendSignal(signal)
			stopping, n.process = append(stopping, n.process), nil
		}
	}
	for _, child := range stopping {
		_ = child.WaitForExit(c.options.Timeout) // The signal determines the exit status.
	}
}

// copyDataDirectory copies the directory of a paused node, which gives the state after a crash.
func (c *Cluster) copyDataDirectory(index int, copyPath string) error {
	n := c.nodes[index]
	defer n.process.SendSignal(syscall.SIGCONT)
	if err := n.process.PauseAllThreads(c.options.Timeout); err != nil {
		return err
	}
	if output, err := exec.Command("cp", "--archive", "--sparse=always", n.directory, copyPath).CombinedOutput(); err != nil {
		return fmt.Errorf("copying %s: %w: %s", n.directory, err, output)
	}
	return nil
}
