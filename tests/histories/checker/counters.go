package checker

import (
	"fmt"
	"sort"

	"cirruskv/histories/history"
)

// checkCounters checks that a read counts each increment acknowledged before its invocation, and
// no more than were invoked before its completion. For a final read the two bounds are equal.
func (a *analysis) checkCounters() {
	invocationTimes, acknowledgementTimes := map[object][]int64{}, map[object][]int64{}
	// A counter has one sequential writer, so both lists are sorted.
	a.visitSteps(func(operation *history.Operation, step history.Step) {
		if counter := (object{operation.Tenant, step.Key}); step.IsWrite {
			invocationTimes[counter] = append(invocationTimes[counter], operation.InvocationTime)
			if operation.Outcome == history.Committed {
				acknowledgementTimes[counter] = append(acknowledgementTimes[counter], operation.CompletionTime)
			}
		}
	}, history.Counter)
	a.visitSteps(func(operation *history.Operation, step history.Step) {
		if step.IsWrite {
			return
		}
		counter := object{operation.Tenant, step.Key}
		minimum := countTimesBefore(acknowledgementTimes[counter], operation.InvocationTime)
		maximum := countTimesBefore(invocationTimes[counter], operation.CompletionTime)
		if value := getFirstValue(step); value < minimum || value > maximum {
			name := "duplicate-increment"
			if value < minimum {
				name = "lost-increment"
			}
			a.addViolation(name, fmt.Sprintf("key %q is %d, expected %d to %d", step.Key, value, minimum, maximum), operation)
		}
	}, history.Counter)
}

func countTimesBefore(sortedTimes []int64, limit int64) int64 {
	return int64(sort.Search(len(sortedTimes), func(index int) bool { return sortedTimes[index] >= limit }))
}
