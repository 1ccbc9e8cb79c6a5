package checker

import (
	"fmt"

	"cirruskv/histories/history"
)

// listRead is the part of a read that other transactions wrote.
type listRead struct {
	reader *history.Operation
	list   object
	values []int64
}

// checkLists infers each list's order of appends from its longest read, and checks that the
// dependencies between transactions have no cycle. An attempt that did not apply counts as a
// read-only transaction.
func (a *analysis) checkLists() {
	reads := a.collectListReads()
	longestReads := map[object]listRead{}
	for _, read := range reads {
		if len(read.values) > len(longestReads[read.list].values) {
			longestReads[read.list] = read
		}
	}
	graph := newDependencyGraph(a.operations)
	for _, longest := range longestReads {
		a.checkAppendOrder(longest)
		for index := 1; index < len(longest.values); index++ {
			graph.addDependency(a.writers[longest.values[index-1]], a.writers[longest.values[index]], "write-write")
		}
	}
	for _, read := range reads {
		longest := longestReads[read.list]
		if !hasPrefix(longest.values, read.values) {
			a.addViolation("incompatible-order", fmt.Sprintf("no read of key %q is a prefix of the other", read.list.key),
				read.reader, longest.reader)
			continue
		}
		a.checkListRead(read, longest.values[len(read.values):], graph)
	}
	if operations, description := graph.findCycle(); operations != nil {
		a.addViolation("dependency-cycle", description, operations...)
	}
}

func (a *analysis) collectListReads() []listRead {
	var reads []listRead
	for _, operation := range a.operations {
		if operation.Workload != history.List {
			continue
		}
		ownAppends := map[string][]int64{}
		for _, step := range operation.Steps {
			if step.IsWrite {
				ownAppends[step.Key] = append(ownAppends[step.Key], step.Values...)
				continue
			}
			length := len(step.Values) - len(ownAppends[step.Key])
			if length < 0 || !areEqual(step.Values[length:], ownAppends[step.Key]) {
				a.addViolation("read-your-writes", fmt.Sprintf("key %q does not end with the reader's appends", step.Key), operation)
				continue
			}
			reads = append(reads, listRead{operation, object{operation.Tenant, step.Key}, step.Values[:length]})
		}
	}
	return reads
}

// checkAppendOrder checks that a list consists of whole transactions, each once.
func (a *analysis) checkAppendOrder(read listRead) {
	isSeen := map[*history.Operation]bool{}
	for remaining := read.values; len(remaining) > 0; {
		writer := a.writers[remaining[0]]
		if writer == nil {
			return
		}
		detail := fmt.Sprintf("key %q, at value %d", read.list.key, remaining[0])
		appends := getWrittenValues(writer, read.list.key)
		if isSeen[writer] {
			a.addViolation("duplicate-append", detail, read.reader, writer)
			return
		}
		if len(appends) == 0 || !hasPrefix(remaining, appends) {
			a.addViolation("partial-transaction", detail, read.reader, writer)
			return
		}
		isSeen[writer] = true
		remaining = remaining[len(appends):]
	}
}

// checkListRead adds the dependencies of read, and checks that it returned exactly the appends at
// or below its read version. laterValues are the list's values that it did not return.
func (a *analysis) checkListRead(read listRead, laterValues []int64, graph *dependencyGraph) {
	reader, key := read.reader, read.list.key
	if length := len(read.values); length > 0 && a.writers[read.values[length-1]] != nil {
		writer := a.writers[read.values[length-1]]
		graph.addDependency(writer, reader, "write-read")
		if appends := getWrittenValues(writer, key); findValue(appends, read.values[length-1]) != len(appends)-1 {
			a.addViolation("intermediate-read", fmt.Sprintf("key %q ends inside a transaction", key), reader, writer)
		}
		if writer == reader || writer.CommitVersion > reader.ReadVersion {
			a.addViolation("wrong-snapshot", fmt.Sprintf("key %q has an append above read_version", key), reader, writer)
		}
	}
	if len(laterValues) > 0 && a.writers[laterValues[0]] != nil {
		writer := a.writers[laterValues[0]]
		graph.addDependency(reader, writer, "read-write")
		if writer.CommitVersion != 0 && writer.CommitVersion <= reader.ReadVersion {
			a.addViolation("wrong-snapshot", fmt.Sprintf("key %q lacks an append at or below read_version", key), reader, writer)
		}
	}
}

// checkFinalLists checks that the final reads have every append of each transaction that was
// acknowledged, or that any client had read, before they began.
func (a *analysis) checkFinalLists() {
	finalValues := map[object][]int64{}
	startTime := int64(infiniteTime)
	for _, operation := range a.operations {
		if operation.IsFinal && operation.Workload == history.List && operation.Outcome == history.Committed {
			if operation.InvocationTime < startTime {
				startTime = operation.InvocationTime
			}
			for _, step := range operation.Steps {
				finalValues[object{operation.Tenant, step.Key}] = step.Values
			}
		}
	}
	if startTime == infiniteTime {
		return // Summary.CheckProgress rejects a history without final reads.
	}
	a.visitSteps(func(writer *history.Operation, step history.Step) {
		visibleTime, isApplied := a.visibleTimes[writer]
		if step.IsWrite && isApplied && visibleTime < startTime &&
			findValue(finalValues[object{writer.Tenant, step.Key}], step.Values[0]) < 0 {
			a.addViolation("lost-write", fmt.Sprintf("the final read of key %q lacks value %d", step.Key, step.Values[0]), writer)
		}
	}, history.List)
}
