package cluster

import (
	"fmt"
	"syscall"
)

const availabilityZoneCount = 3

// availabilityZoneFaults start from a cluster that has spread over its availability zones.
var availabilityZoneFaults = []fault{
	{"availability-zone-loss", (*injector).killAvailabilityZone},
	{"availability-zone-partition", (*injector).partitionAvailabilityZone},
}

func getAvailabilityZone(nodeIndex int) string {
	return fmt.Sprintf("az-%d", nodeIndex%availabilityZoneCount)
}

// chooseToleratedFailure returns the nodes of one availability zone, and as many further nodes as
// the status says may fail with it.
func (i *injector) chooseToleratedFailure() ([]int, error) {
	furtherCount := 0
	if err := i.waitForStatus("tolerating the loss of an availability zone", func(current status) bool {
		furtherCount = current.FaultTolerance.ZonesAfterAvailabilityZone
		return i.isHealthy(current) && current.FaultTolerance.AvailabilityZones > 0
	}); err != nil {
		return nil, err
	}
	name := getAvailabilityZone(i.chooseNodes(1)[0])
	var indexes []int
	for _, index := range i.random.Perm(len(i.nodes)) {
		if getAvailabilityZone(index) == name {
			indexes = append(indexes, index)
		} else if furtherCount > 0 {
			indexes, furtherCount = append(indexes, index), furtherCount-1
		}
	}
	return indexes, nil
}

// waitForServiceWithout waits for a generation that serves without the failed nodes.
func (i *injector) waitForServiceWithout(failed []int) error {
	return i.waitForStatus(fmt.Sprintf("available without the nodes %v", failed), func(current status) bool {
		logs := i.findNodes(current, "log")
		for _, log := range logs {
			for _, index := range failed {
				if log == index {
					return false
				}
			}
		}
		return current.Available && len(logs) >= replicaCount
	})
}

func (i *injector) killAvailabilityZone() error {
	indexes, err := i.chooseToleratedFailure()
	if err != nil {
		return err
	}
	logEvent("availability-zone-loss: nodes %v", indexes)
	i.stopNodes(indexes, syscall.SIGKILL)
	if err := i.waitForServiceWithout(indexes); err != nil {
		return err
	}
	i.holdFault()
	return i.startStoppedNodes()
}

// partitionAvailabilityZone leaves a client process with the minority.
func (i *injector) partitionAvailabilityZone() error {
	indexes, err := i.chooseToleratedFailure()
	if err != nil {
		return err
	}
	isSeparated := i.addRandomClient(indexes)
	logEvent("availability-zone-partition: endpoints %v", isSeparated)
	isBlocked := func(source, target int) bool { return isSeparated[source] != isSeparated[target] }
	i.network.setFilter(isBlocked)
	if err := i.waitForServiceWithout(indexes); err != nil {
		return err
	}
	i.holdPartition(isBlocked)
	return nil
}
