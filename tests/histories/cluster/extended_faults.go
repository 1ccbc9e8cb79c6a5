package cluster

import (
	"os"
	"syscall"
	"time"
)

// After this time the logs stop retaining the stream for an absent storage node.
const trimHoldTimeout = 60 * time.Second

func (i *injector) wipeTwoDisks() error {
	return i.wipeDisksOnceHealthy(i.random.Perm(len(i.nodes))[:2])
}

// pausePastTrimHold pauses two nodes until they may have been replaced and the logs trimmed past
// their disks. It then wipes two others, so that the data may depend on the paused ones.
func (i *injector) pausePastTrimHold() error {
	if err := i.waitUntilHealthy(); err != nil {
		return err
	}
	order := i.random.Perm(len(i.nodes))
	paused, wiped := order[:2], order[2:4]
	logEvent("long-pause: nodes %v", paused)
	for _, index := range paused {
		i.nodes[index].process.SendSignal(syscall.SIGSTOP)
	}
	time.Sleep(trimHoldTimeout)
	i.sleepUpTo(10 * time.Second)
	for _, index := range paused {
		i.nodes[index].process.SendSignal(syscall.SIGCONT)
	}
	return i.wipeDisksOnceHealthy(wiped)
}

// wipeDisksOnceHealthy wipes the nodes at the first status that reports full replication.
func (i *injector) wipeDisksOnceHealthy(indexes []int) error {
	if err := i.waitUntilHealthy(); err != nil {
		return err
	}
	logEvent("empty disks: nodes %v", indexes)
	i.stopNodes(indexes, syscall.SIGKILL)
	for _, index := range indexes {
		if err := os.RemoveAll(i.nodes[index].directory); err != nil {
			return err
		}
	}
	i.holdFault()
	if err := i.startStoppedNodes(); err != nil {
		return err
	}
	// One more restart would exceed the budget of the logs and the coordinators.
	return i.waitUntilHealthy()
}
