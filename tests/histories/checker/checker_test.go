package checker

import (
	"reflect"
	"sort"
	"strings"
	"testing"

	"cirruskv/histories/history"
)

const (
	register = history.Register
	group    = history.Group
	list     = history.List
	counter  = history.Counter
)

// builder makes the operations of a test history.
type builder struct{ history.Operation }

func makeRead(key string, values ...int64) history.Step {
	return history.Step{Key: key, Values: values}
}

func makeWrite(key string, values ...int64) history.Step {
	return history.Step{IsWrite: true, Key: key, Values: values}
}

func makeOperation(workload history.Workload, invocationTime, completionTime int64, steps ...history.Step) builder {
	return builder{history.Operation{
		Workload: workload, InvocationTime: invocationTime, CompletionTime: completionTime,
		Outcome: history.Committed, Steps: steps,
	}}
}

func (b builder) setAborted() builder          { b.Outcome = history.Aborted; return b }
func (b builder) setUnknown() builder          { b.Outcome = history.Unknown; return b }
func (b builder) setFinal() builder            { b.IsFinal = true; return b }
func (b builder) setHistorical() builder       { b.IsHistorical = true; return b }
func (b builder) setTenant(tenant int) builder { b.Tenant = tenant; return b }
func (b builder) setError(code int) builder    { b.ErrorCode = code; return b }
func (b builder) setVersions(readVersion, commitVersion int64) builder {
	b.ReadVersion, b.CommitVersion = readVersion, commitVersion
	return b
}

func buildHistory(builders []builder) []*history.Operation {
	var operations []*history.Operation
	for index := range builders {
		operations = append(operations, &builders[index].Operation)
	}
	return operations
}

// expectViolations requires exactly expectedNames, which are sorted and distinct.
func expectViolations(t *testing.T, expectedNames []string, builders ...builder) []Violation {
	t.Helper()
	violations := CheckHistory(buildHistory(builders))
	var names []string
	isSeen := map[string]bool{}
	for _, violation := range violations {
		if !isSeen[violation.Name] {
			names, isSeen[violation.Name] = append(names, violation.Name), true
		}
	}
	sort.Strings(names)
	if !reflect.DeepEqual(names, expectedNames) {
		t.Fatalf("found violations %v, expected %v", violations, expectedNames)
	}
	return violations
}

func expectValid(t *testing.T, builders ...builder) {
	t.Helper()
	expectViolations(t, nil, builders...)
}

func expectViolation(t *testing.T, expectedName string, builders ...builder) {
	t.Helper()
	expectViolations(t, []string{expectedName}, builders...)
}

func expectCycle(t *testing.T, expectedEdges []string, builders ...builder) {
	t.Helper()
	detail := expectViolations(t, []string{"dependency-cycle"}, builders...)[0].Detail
	edges := strings.Split(detail, ", ")
	sort.Strings(edges)
	if !reflect.DeepEqual(edges, expectedEdges) {
		t.Fatalf("found edges %v, expected %v", edges, expectedEdges)
	}
}

func TestConcurrentRegisterReadMayReturnEitherValue(t *testing.T) {
	expectValid(t,
		makeOperation(register, 1, 9, makeWrite("x", 1)),
		makeOperation(register, 2, 3, makeRead("x")),
		makeOperation(register, 4, 5, makeRead("x", 1)))
}

func TestStaleRegisterReadIsRejected(t *testing.T) {
	write, read := makeOperation(register, 1, 2, makeWrite("x", 1)), makeOperation(register, 3, 4, makeRead("x"))
	expectViolation(t, "not-linearizable", write, read)
	expectViolation(t, "not-linearizable", write, read.setAborted())
}

func TestLostRegisterUpdateIsRejected(t *testing.T) {
	expectViolation(t, "not-linearizable",
		makeOperation(register, 1, 9, makeRead("x"), makeWrite("x", 1)),
		makeOperation(register, 2, 9, makeRead("x"), makeWrite("x", 2)))
}

func TestUnknownWriteMayApplyLateOrNeverButNotDisappear(t *testing.T) {
	write := makeOperation(register, 1, 2, makeWrite("x", 1)).setUnknown()
	readAbsent, readPresent := makeOperation(register, 3, 4, makeRead("x")), makeOperation(register, 5, 6, makeRead("x", 1))
	expectValid(t, write, readAbsent)
	expectValid(t, write, readAbsent, readPresent)
	expectViolation(t, "not-linearizable", write, readPresent, makeOperation(register, 7, 8, makeRead("x")))
}

func TestValueNeedsAnAppliedWriteOfItsKeyAndTenant(t *testing.T) {
	write, read := makeOperation(list, 1, 2, makeWrite("x", 1)), makeOperation(list, 3, 4, makeRead("x", 1))
	expectValid(t, write, read)
	expectViolation(t, "unwritten-value", read)
	expectViolation(t, "aborted-read", write.setAborted(), read)
	expectViolation(t, "tenant-isolation", write.setTenant(1), read)
	expectViolations(t, []string{"partial-transaction", "unwritten-value"}, write, makeOperation(list, 3, 4, makeRead("y", 1)))
}

func TestPartialGroupIsRejected(t *testing.T) {
	first, second := makeOperation(group, 1, 2, makeWrite("g", 1, 1, 1)), makeOperation(group, 3, 9, makeWrite("g", 2, 2))
	expectValid(t, first, second, makeOperation(group, 4, 5, makeRead("g", 2, 2)))
	for _, values := range [][]int64{{2}, {2, 1, 1}, {2, 2, 1}} {
		expectViolation(t, "partial-transaction", first, second, makeOperation(group, 4, 5, makeRead("g", values...)))
	}
}

func TestWriteCycleIsRejected(t *testing.T) {
	expectCycle(t, []string{"write-write", "write-write"},
		makeOperation(list, 1, 9, makeWrite("x", 1), makeWrite("y", 2)),
		makeOperation(list, 2, 9, makeWrite("x", 3), makeWrite("y", 4)),
		makeOperation(list, 3, 9, makeRead("x", 1, 3)),
		makeOperation(list, 4, 9, makeRead("y", 4, 2)))
}

func TestCircularInformationFlowIsRejected(t *testing.T) {
	expectCycle(t, []string{"write-read", "write-read"},
		makeOperation(list, 1, 9, makeWrite("x", 1), makeRead("y", 2)),
		makeOperation(list, 2, 9, makeWrite("y", 2), makeRead("x", 1)))
}

func TestWriteSkewIsRejectedUnlessOneSideAborts(t *testing.T) {
	first := makeOperation(list, 1, 9, makeRead("y"), makeWrite("x", 1))
	second := makeOperation(list, 2, 9, makeRead("x"), makeWrite("y", 2))
	readBoth := makeOperation(list, 10, 11, makeRead("x", 1), makeRead("y", 2))
	expectCycle(t, []string{"read-write", "read-write"}, first, second, readBoth)
	expectCycle(t, []string{"read-write", "read-write"}, first, second.setUnknown(), readBoth)
	expectValid(t, first, second.setAborted(), makeOperation(list, 10, 11, makeRead("x", 1), makeRead("y")))
}

func TestFracturedReadIsRejected(t *testing.T) {
	expectCycle(t, []string{"read-write", "write-read"},
		makeOperation(list, 1, 9, makeWrite("x", 1), makeWrite("y", 2)),
		makeOperation(list, 2, 9, makeRead("x", 1), makeRead("y")),
		makeOperation(list, 3, 9, makeRead("y", 2)))
}

func TestStaleListReadIsRejectedUnlessHistorical(t *testing.T) {
	write, unrelated := makeOperation(list, 1, 2, makeWrite("x", 1)), makeOperation(list, 3, 4, makeRead("y"))
	staleRead, laterRead := makeOperation(list, 5, 6, makeRead("x")), makeOperation(list, 7, 8, makeRead("x", 1))
	expectCycle(t, []string{"read-write", "real-time"}, write, unrelated, staleRead, laterRead)
	expectValid(t, write, staleRead.setHistorical(), laterRead)
	expectValid(t, write.setUnknown(), staleRead, laterRead)
}

func TestIntermediateReadIsRejected(t *testing.T) {
	expectViolations(t, []string{"dependency-cycle", "intermediate-read"},
		makeOperation(list, 1, 9, makeWrite("x", 1), makeWrite("x", 2)),
		makeOperation(list, 2, 9, makeRead("x", 1)),
		makeOperation(list, 3, 9, makeRead("x", 1, 2)))
}

func TestMalformedListIsRejected(t *testing.T) {
	first, second := makeOperation(list, 1, 9, makeWrite("x", 1)), makeOperation(list, 2, 9, makeWrite("x", 2))
	expectViolation(t, "duplicate-append", first, makeOperation(list, 3, 9, makeRead("x", 1, 1)))
	expectViolation(t, "incompatible-order", first, second,
		makeOperation(list, 3, 9, makeRead("x", 1, 2)), makeOperation(list, 4, 9, makeRead("x", 2)))
}

func TestReadMustEndWithOwnAppends(t *testing.T) {
	expectValid(t, makeOperation(list, 1, 2, makeWrite("x", 1), makeRead("x", 1)).setAborted())
	expectViolation(t, "read-your-writes", makeOperation(list, 1, 2, makeWrite("x", 1), makeRead("x")))
}

func TestHistoricalReadMustMatchItsVersion(t *testing.T) {
	write := makeOperation(list, 1, 2, makeWrite("x", 1)).setVersions(0, 20)
	readAbsent := makeOperation(list, 3, 4, makeRead("x")).setHistorical()
	readPresent := makeOperation(list, 5, 6, makeRead("x", 1)).setHistorical()
	expectValid(t, write, readAbsent.setVersions(19, 0), readPresent.setVersions(20, 0))
	expectViolation(t, "wrong-snapshot", write, readAbsent.setVersions(20, 0), readPresent.setVersions(20, 0))
	expectViolation(t, "wrong-snapshot", write, readPresent.setVersions(19, 0))
}

func TestVersionsMustFollowAcknowledgedCommitsOfAnyTenant(t *testing.T) {
	write := makeOperation(register, 1, 3, makeWrite("x", 1)).setVersions(0, 20).setTenant(1)
	expectValid(t, write, makeOperation(register, 2, 5, makeRead("y")).setVersions(19, 0))
	expectValid(t, write, makeOperation(register, 4, 5, makeRead("y")).setVersions(20, 0))
	expectViolation(t, "stale-read-version", write, makeOperation(register, 4, 5, makeRead("y")).setVersions(19, 0))
	expectViolation(t, "commit-version-order", write, makeOperation(register, 4, 5, makeWrite("y", 2)).setVersions(0, 20))
}

func TestCounterCountsEachIncrementOnce(t *testing.T) {
	first, second := makeOperation(counter, 1, 2, makeWrite("c")), makeOperation(counter, 3, 6, makeWrite("c"))
	expectValid(t, first, second, makeOperation(counter, 4, 5, makeRead("c", 1)), makeOperation(counter, 4, 5, makeRead("c", 2)))
	expectViolation(t, "lost-increment", first, second, makeOperation(counter, 7, 8, makeRead("c", 1)))
	expectViolation(t, "duplicate-increment", first, second, makeOperation(counter, 7, 8, makeRead("c", 3)))
}

func TestFinalReadMustHaveEveryAppliedAppend(t *testing.T) {
	write := makeOperation(list, 1, 2, makeWrite("x", 1), makeWrite("y", 2))
	emptyRead := makeOperation(list, 5, 6).setFinal()
	expectValid(t, write, makeOperation(list, 5, 6, makeRead("x", 1), makeRead("y", 2)).setFinal())
	expectValid(t, write.setUnknown(), emptyRead)
	expectViolation(t, "lost-write", write, emptyRead)
	expectViolation(t, "lost-write", write.setUnknown(), makeOperation(list, 3, 4, makeRead("x", 1)),
		makeOperation(list, 5, 6, makeRead("x", 1)).setFinal())
}

func TestCommitUnknownResultIsRejected(t *testing.T) {
	write := makeOperation(register, 1, 2, makeWrite("x", 1)).setUnknown()
	expectValid(t, write.setError(1031))
	expectViolation(t, "unexpected-error", write.setError(1021))
}

func TestProgressNeedsReadsWritesAndFinalReadsOfEachWorkload(t *testing.T) {
	var builders []builder
	for _, workload := range history.Workloads {
		read := makeOperation(workload, 1, 2, makeRead("x"))
		builders = append(builders, read, read.setFinal(), makeOperation(workload, 1, 2, makeWrite("x", 1)))
	}
	if violations := SummarizeHistory(buildHistory(builders)).CheckProgress(1); violations != nil {
		t.Fatalf("found violations %v, expected none", violations)
	}
	for index := range builders {
		builders[index].Outcome = history.Aborted
		if violations := SummarizeHistory(buildHistory(builders)).CheckProgress(1); len(violations) != 1 {
			t.Errorf("with operation %d aborted, found violations %v, expected 1", index, violations)
		}
		builders[index].Outcome = history.Committed
	}
}
