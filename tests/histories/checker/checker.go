// Package checker checks a recorded history against the promises in docs/guarantees.md.
package checker

import (
	"fmt"
	"math"

	"cirruskv/histories/history"
)

const infiniteTime = math.MaxInt64

// Violation is one contradiction between a history and a promise.
type Violation struct {
	Name       string
	Detail     string
	Operations []*history.Operation
}

// object identifies a register, group, list or counter.
type object struct {
	tenant int
	key    string
}

// analysis holds the indexes that the checks share.
type analysis struct {
	operations []*history.Operation
	writers    map[int64]*history.Operation
	// visibleTimes has, for each write that applied, the earliest time at which a client knew so.
	visibleTimes map[*history.Operation]int64
	violations   []Violation
}

// CheckHistory returns the violations in operations, which are sorted by invocation time.
func CheckHistory(operations []*history.Operation) []Violation {
	a := &analysis{
		operations:   operations,
		writers:      map[int64]*history.Operation{},
		visibleTimes: map[*history.Operation]int64{},
	}
	a.indexWrites()
	a.checkValueOrigins()
	a.checkErrorCodes()
	a.checkVersions()
	a.checkGroupAtomicity()
	a.checkLinearizability()
	a.checkLists()
	a.checkCounters()
	a.checkFinalLists()
	return a.violations
}

func (a *analysis) addViolation(name, detail string, operations ...*history.Operation) {
	a.violations = append(a.violations, Violation{name, detail, operations})
}

// visitSteps calls visit for each step of the given workloads, in order of invocation.
func (a *analysis) visitSteps(visit func(*history.Operation, history.Step), workloads ...history.Workload) {
	for _, operation := range a.operations {
		for _, workload := range workloads {
			if operation.Workload == workload {
				for _, step := range operation.Steps {
					visit(operation, step)
				}
			}
		}
	}
}

func (a *analysis) indexWrites() {
	a.visitSteps(func(operation *history.Operation, step history.Step) {
		if step.IsWrite {
			a.writers[step.Values[0]] = operation
			if operation.Outcome == history.Committed {
				a.visibleTimes[operation] = operation.CompletionTime
			}
		}
	}, history.Register, history.Group, history.List)
}

// checkValueOrigins checks that each value read comes from a write to the same key and tenant that
// was not reported as aborted. It also completes visibleTimes.
func (a *analysis) checkValueOrigins() {
	a.visitSteps(func(reader *history.Operation, step history.Step) {
		for _, value := range step.Values {
			writer := a.writers[value]
			if writer == reader {
				continue
			}
			if name := classifyOrigin(reader, writer, step.Key, value); name != "" {
				a.addViolation(name, fmt.Sprintf("key %q returned value %d", step.Key, value), reader, writer)
				return
			}
			if time, isVisible := a.visibleTimes[writer]; !isVisible || reader.CompletionTime < time {
				a.visibleTimes[writer] = reader.CompletionTime
			}
		}
	}, history.Register, history.Group, history.List)
}

func classifyOrigin(reader, writer *history.Operation, key string, value int64) string {
	switch {
	case writer == nil || findValue(getWrittenValues(writer, key), value) < 0:
		return "unwritten-value"
	case writer.Tenant != reader.Tenant:
		return "tenant-isolation"
	case writer.Outcome == history.Aborted:
		return "aborted-read"
	}
	return ""
}

func (a *analysis) checkGroupAtomicity() {
	a.visitSteps(func(reader *history.Operation, step history.Step) {
		if step.IsWrite || len(step.Values) == 0 {
			return
		}
		writer := a.writers[step.Values[0]]
		if writer != nil && !areEqual(step.Values, getWrittenValues(writer, step.Key)) {
			a.addViolation("partial-transaction", fmt.Sprintf("rows of %q differ from their write", step.Key), reader, writer)
		}
	}, history.Group)
}

// The errors that docs/client.md permits for valid requests, in outages shorter than 10 minutes.
var permittedErrorCodes = map[int]string{
	1007: "transaction_too_old",
	1009: "future_version",
	1020: "not_committed",
	1031: "transaction_timed_out",
	1037: "process_behind",
	1042: "server_overloaded",
	1213: "tenant_throttled",
}

func (a *analysis) checkErrorCodes() {
	for _, operation := range a.operations {
		if code := operation.ErrorCode; code != 0 && permittedErrorCodes[code] == "" {
			a.addViolation("unexpected-error", fmt.Sprintf("error code %d", code), operation)
		}
	}
}

// getWrittenValues returns the values that operation wrote to key, in order.
func getWrittenValues(operation *history.Operation, key string) []int64 {
	var values []int64
	for _, step := range operation.Steps {
		if step.IsWrite && step.Key == key {
			values = append(values, step.Values...)
		}
	}
	return values
}

// getLatestEffectTime returns the time by which operation has taken effect, if it ever does.
func getLatestEffectTime(operation *history.Operation) int64 {
	if operation.Outcome == history.Unknown {
		return infiniteTime
	}
	return operation.CompletionTime
}

// findValue returns the index of value in values, or -1.
func findValue(values []int64, value int64) int {
	for index, candidate := range values {
		if candidate == value {
			return index
		}
	}
	return -1
}

func hasPrefix(values, prefix []int64) bool {
	for index, value := range prefix {
		if index >= len(values) || values[index] != value {
			return false
		}
	}
	return true
}

func areEqual(left, right []int64) bool {
	return len(left) == len(right) && hasPrefix(left, right)
}
