package checker

import (
	"fmt"
	"time"

	"cirruskv/histories/history"

	"github.com/anishathalye/porcupine"
)

const linearizabilityTimeout = 5 * time.Minute

// registerModel's state is the last value written, or 0. Its input is the steps of one transaction.
var registerModel = porcupine.Model{
	Init: func() any { return int64(0) },
	Step: func(state, input, _ any) (bool, any) {
		current := state.(int64)
		for _, step := range input.([]history.Step) {
			if step.IsWrite {
				current = getFirstValue(step)
			} else if getFirstValue(step) != current {
				return false, state
			}
		}
		return true, current
	},
}

func getFirstValue(step history.Step) int64 {
	if len(step.Values) == 0 {
		return 0
	}
	return step.Values[0]
}

// checkLinearizability checks each register and each group with Porcupine.
func (a *analysis) checkLinearizability() {
	callsByObject := map[object][]porcupine.Operation{}
	for _, operation := range a.operations {
		if operation.Workload != history.Register && operation.Workload != history.Group {
			continue
		}
		if call, isRelevant := a.makeCall(operation); isRelevant {
			register := object{operation.Tenant, operation.Steps[0].Key}
			callsByObject[register] = append(callsByObject[register], call)
		}
	}
	for register, calls := range callsByObject {
		if result := porcupine.CheckOperationsTimeout(registerModel, calls, linearizabilityTimeout); result != porcupine.Ok {
			a.addViolation("not-linearizable", fmt.Sprintf("Porcupine's result for key %q of tenant %d is %s",
				register.key, register.tenant, result))
		}
	}
}

// makeCall omits a write that was neither acknowledged nor read: values are unique, so no read can
// depend on it. The reads of such an operation must still be right.
func (a *analysis) makeCall(operation *history.Operation) (call porcupine.Operation, isRelevant bool) {
	visibleTime, isApplied := a.visibleTimes[operation]
	call = porcupine.Operation{Call: operation.InvocationTime, Return: operation.CompletionTime}
	if operation.Outcome == history.Unknown && visibleTime > call.Return {
		call.Return = visibleTime
	}
	var steps []history.Step
	for _, step := range operation.Steps {
		if isApplied || !step.IsWrite {
			steps = append(steps, step)
		}
	}
	call.Input = steps
	return call, len(steps) > 0
}
