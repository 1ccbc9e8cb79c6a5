// Command histories records what clients of a CirrusKV cluster send and receive during faults, and
// checks the record against the promises in docs/guarantees.md.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"time"

	"cirruskv/histories/client"
	"cirruskv/histories/cluster"
)

const usage = `usage: histories COMMAND -output-directory DIRECTORY [OPTIONS]
  run     Start a cluster on loopback, record its clients during faults, and check the history
  record  Record and check the clients of the cluster in -cluster-file; inject no faults
  check   Check the history that is already in -output-directory`

type options struct {
	client            client.Options
	cluster           cluster.Options
	outputDirectory   string
	duration          time.Duration
	recoveryTimeout   time.Duration
	minimumOperations int
}

func parseOptions(arguments []string) (options, error) {
	var o options
	flags := flag.NewFlagSet("histories", flag.ExitOnError)
	flags.StringVar(&o.outputDirectory, "output-directory", "", "the directory for histories and logs; run and record create it")
	flags.DurationVar(&o.duration, "duration", time.Minute, "how long the clients run")
	flags.DurationVar(&o.recoveryTimeout, "recovery-timeout", 3*time.Minute, "the limit on each wait for the cluster")
	flags.IntVar(&o.minimumOperations, "minimum-operations", 100, "the successful reads, and writes, that each workload needs")
	flags.StringVar(&o.client.ClusterFile, "cluster-file", os.Getenv("FDB_CLUSTER_FILE"), "record: the cluster file")
	flags.IntVar(&o.client.ProcessCount, "client-processes", 3, "the number of client processes")
	flags.IntVar(&o.client.OperationsPerSecond, "rate", 1500, "the limit on operations per second")
	flags.BoolVar(&o.client.HasHotReads, "hot-reads", false, "follow each operation with a read that the client value cache can serve")
	flags.Int64Var(&o.client.Seed, "seed", 1, "the seed of the operations and faults")
	flags.StringVar(&o.cluster.Executable, "cirruskv", "build/bin/cirruskv", "run: the server executable")
	flags.IntVar(&o.cluster.NodeCount, "nodes", 7, "run: the number of nodes")
	flags.IntVar(&o.cluster.CommitProxyCount, "commit-proxies", 2, "run: the number of commit proxies")
	flags.IntVar(&o.cluster.LogGroupCount, "log-groups", 2, "run: the number of log groups")
	flags.StringVar(&o.cluster.PortRange, "ports", "20000-29999", "run: the loopback ports to choose from, as FIRST-LAST")
	flags.BoolVar(&o.cluster.HasExtendedFaults, "extended-faults", false, "run: also wipe two disks at once, and pause nodes past the trim hold")
	flags.BoolVar(&o.cluster.HasAvailabilityZones, "availability-zones", false, "run: spread the nodes over three availability zones, and also kill and partition those")
	if err := flags.Parse(arguments); err != nil {
		return o, err
	}
	o.client.TenantPrefix = fmt.Sprintf("histories-%x", time.Now().UnixNano())
	o.cluster.Directory, o.cluster.Timeout = o.outputDirectory, o.recoveryTimeout
	switch {
	case o.cluster.NodeCount < 6:
		return o, errors.New("-nodes must be at least 6, for two log groups")
	case flags.NArg() > 0:
		return o, fmt.Errorf("unexpected argument %q", flags.Arg(0))
	case o.outputDirectory == "":
		return o, errors.New("-output-directory is required")
	case o.client.ProcessCount < 1 || o.client.OperationsPerSecond < 1:
		return o, errors.New("-client-processes and -rate must be positive")
	}
	return o, nil
}

// recordAndCheck checks the history even if record fails, as a violation may explain the failure.
func recordAndCheck(options options, record func(options) error) error {
	if err := os.Mkdir(options.outputDirectory, 0o755); err != nil {
		return fmt.Errorf("-output-directory must name a new directory: %w", err)
	}
	recordError := record(options)
	checkError := checkDirectory(options)
	if recordError != nil {
		return fmt.Errorf("%w\nThe history may lack the writes in flight, which the check reports as unwritten values", recordError)
	}
	return checkError
}

func runCommand(arguments []string) error {
	if len(arguments) == 4 && arguments[0] == "client" {
		return runClientProcess(arguments[1], arguments[2], arguments[3])
	}
	if len(arguments) < 2 {
		return errors.New(usage)
	}
	options, err := parseOptions(arguments[1:])
	if err != nil {
		return err
	}
	switch arguments[0] {
	case "run":
		return recordAndCheck(options, recordLocalCluster)
	case "record":
		return recordAndCheck(options, recordExistingCluster)
	case "check":
		return checkDirectory(options)
	}
	return errors.New(usage)
}

func main() {
	if err := runCommand(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "histories:", err)
		os.Exit(1)
	}
}
