package main

import (
	"fmt"
	"os"

	"cirruskv/histories/cluster"
)

// recordLocalCluster starts a cluster, records while it injects faults, and compares the replicas.
func recordLocalCluster(options options) error {
	// A developer's own credential does not belong to this cluster.
	os.Unsetenv("CIRRUSKV_CREDENTIAL")
	servers, err := cluster.StartCluster(options.cluster)
	if err != nil {
		return err
	}
	defer servers.Stop()
	options.client.ClusterFile = servers.GetClusterFile()
	clients, err := startRecording(options)
	if err != nil {
		return err
	}
	faultCounts, err := servers.InjectFaults(clients.processes, options.client.Seed, options.duration)
	fmt.Println("Faults:", faultCounts)
	if err != nil {
		clients.killWorkers()
		return err
	}
	if err := clients.finishRecording(); err != nil {
		return err
	}
	return servers.VerifyReplicas()
}
