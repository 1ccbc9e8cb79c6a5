package client

import (
	"cirruskv/histories/history"

	"github.com/apple/foundationdb/bindings/go/src/fdb"
)

// Hot reads cover few keys, so each key has many reads between two writes and enters the value cache.
const (
	hotTenant        = 0
	hotRegisterCount = 3
	hotListCount     = 2
)

// runHotRead reads keys that runOperation writes.
func (w *worker) runHotRead() *history.Operation {
	operation := history.Operation{Client: w.client, Tenant: hotTenant, Workload: history.List}
	body := w.readHotLists
	if w.random.Intn(3) == 0 {
		operation.Workload = history.Register
		body = func(t transaction) { t.readKey(formatRegisterKey(w.random.Intn(hotRegisterCount))) }
	}
	return runAttempt(w.tenants[hotTenant], operation, func(t transaction) {
		w.setRandomTimeout(t)
		body(t)
	})
}

// readHotLists starts all reads before it awaits one, so each precedes the read version.
func (w *worker) readHotLists(t transaction) {
	epochs := &w.listEpochs[hotTenant]
	var futures [hotListCount]fdb.FutureByteSlice
	for list := range futures {
		futures[list] = t.Get(fdb.Key(formatListKey(list, epochs[list])))
	}
	for list, future := range futures {
		values := decodeValues(future.MustGet())
		t.recordRead(formatListKey(list, epochs[list]), values)
		if len(values) >= fullListLength {
			epochs[list]++
		}
	}
}
