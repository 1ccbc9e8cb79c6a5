package client

import (
	"fmt"
	"math/rand"

	"cirruskv/histories/history"

	"github.com/apple/foundationdb/bindings/go/src/fdb"
)

// All tenants use the same keys, so that a missing tenant prefix changes the values read.
const (
	registerCount  = 8
	groupCount     = 4
	listCount      = 8
	fullListLength = 24

	valuesPerClient     = 1_000_000_000
	maxRetainedVersions = 512
)

func formatRegisterKey(index int) string   { return fmt.Sprintf("register/%d", index) }
func formatGroupKey(index int) string      { return fmt.Sprintf("group/%d", index) }
func formatCounterKey(client int) string   { return fmt.Sprintf("counter/%d", client) }
func formatListKey(list, epoch int) string { return fmt.Sprintf("list/%d/%08d", list, epoch) }

// worker is one sequential client.
type worker struct {
	client       int
	clientCount  int
	tenants      []fdb.Tenant
	random       *rand.Rand
	valueCount   int64
	readVersions []int64
	// listEpochs selects the current key of each list of each tenant. It advances past full lists.
	listEpochs [TenantCount][listCount]int
}

func (w *worker) allocateValue() int64 {
	w.valueCount++
	return int64(w.client)*valuesPerClient + w.valueCount
}

func (w *worker) runOperation() *history.Operation {
	operation := history.Operation{Client: w.client, Tenant: w.random.Intn(TenantCount)}
	var body func(transaction)
	switch percentile := w.random.Intn(100); {
	case percentile < 20:
		operation.Workload, body = history.Register, w.accessRegister
	case percentile < 30:
		operation.Workload, body = history.Group, w.accessGroup
	case percentile < 42:
		return w.incrementCounter()
	case percentile < 47:
		client := w.random.Intn(w.clientCount)
		operation.Workload, operation.Tenant = history.Counter, client%TenantCount
		body = func(t transaction) { t.readKey(formatCounterKey(client)) }
	case percentile < 52 && len(w.readVersions) > 0:
		operation.Workload, body = history.List, w.readHistoricalLists
	default:
		operation.Workload, body = history.List, w.accessLists
	}
	result := runAttempt(w.tenants[operation.Tenant], operation, func(t transaction) {
		w.setRandomTimeout(t)
		body(t)
	})
	if result.ReadVersion != 0 && !result.IsHistorical {
		w.retainReadVersion(result.ReadVersion)
	}
	return result
}

// setRandomTimeout keeps new requests arriving during an outage, and abandons a few commits in
// flight. Attempts without a timeout wait for the true outcome of a lost reply.
func (w *worker) setRandomTimeout(t transaction) {
	switch percentile := w.random.Intn(100); {
	case percentile < 2:
		panicOnError(t.Options().SetTimeout(1 + w.random.Int63n(5)))
	case percentile < 60:
		panicOnError(t.Options().SetTimeout(100 + w.random.Int63n(900)))
	}
}

func (w *worker) retainReadVersion(version int64) {
	w.readVersions = append(w.readVersions, version)
	if len(w.readVersions) > maxRetainedVersions {
		w.readVersions = w.readVersions[1:]
	}
}

func (w *worker) accessRegister(t transaction) {
	key := formatRegisterKey(w.random.Intn(registerCount))
	choice := w.random.Intn(4)
	if choice != 0 {
		t.readKey(key)
	}
	if choice < 2 {
		value := w.allocateValue()
		t.Set(fdb.Key(key), encodeValues(value))
		t.recordWrite(key, value)
	}
}

func (w *worker) accessGroup(t transaction) {
	group := formatGroupKey(w.random.Intn(groupCount))
	if w.random.Intn(2) == 0 {
		t.readGroup(group)
	} else {
		t.writeGroup(group, w.allocateValue(), 2+w.random.Intn(15))
	}
}

// incrementCounter adds 1 to the worker's own counter, in the binding's retry loop.
func (w *worker) incrementCounter() *history.Operation {
	key := formatCounterKey(w.client)
	operation := &history.Operation{
		Client: w.client, Tenant: w.client % TenantCount, Workload: history.Counter,
		Outcome: history.Committed, Steps: []history.Step{{IsWrite: true, Key: key}},
	}
	isBlindWrite := w.random.Intn(2) == 0
	operation.InvocationTime = history.GetTime()
	operation.ErrorCode = catchErrorCode(func() {
		_, err := w.tenants[operation.Tenant].Transact(func(handle fdb.Transaction) (any, error) {
			if !isBlindWrite {
				handle.Get(fdb.Key(key)).MustGet()
			}
			handle.Add(fdb.Key(key), encodeValues(1))
			return nil, nil
		})
		panicOnError(err)
	})
	operation.CompletionTime = history.GetTime()
	if operation.ErrorCode != 0 {
		operation.Outcome = history.Unknown
	}
	return operation
}

func (w *worker) accessLists(t transaction) {
	for stepCount := 1 + w.random.Intn(4); stepCount > 0; stepCount-- {
		list := w.random.Intn(listCount)
		epoch := &w.listEpochs[t.operation.Tenant][list]
		key := formatListKey(list, *epoch)
		switch w.random.Intn(6) {
		case 0, 1:
			if len(t.readKey(key)) >= fullListLength {
				*epoch++
			}
		case 2, 3:
			*epoch = readListRange(t, list, *epoch, w.random.Intn(2) == 0)
		case 4:
			values, value := t.readKey(key), w.allocateValue()
			t.Set(fdb.Key(key), append(encodeValues(values...), encodeValues(value)...))
			t.recordWrite(key, value)
		case 5:
			value := w.allocateValue()
			t.AppendIfFits(fdb.Key(key), encodeValues(value))
			t.recordWrite(key, value)
		}
	}
}

// readListRange reads three epochs of list with one range read, and records absent keys as empty
// lists, which exposes phantoms. It returns the epoch after the last full one, or firstEpoch.
func readListRange(t transaction, list, firstEpoch int, isReverse bool) int {
	endEpoch := firstEpoch + 3
	valuesByKey := map[string][]int64{}
	begin, end := formatListKey(list, firstEpoch), formatListKey(list, endEpoch)
	for _, row := range t.readRows(begin, end, fdb.RangeOptions{Reverse: isReverse}) {
		valuesByKey[string(row.Key)] = decodeValues(row.Value)
	}
	nextEpoch := firstEpoch
	for epoch := firstEpoch; epoch < endEpoch; epoch++ {
		key := formatListKey(list, epoch)
		t.recordRead(key, valuesByKey[key])
		if len(valuesByKey[key]) >= fullListLength {
			nextEpoch = epoch + 1
		}
		delete(valuesByKey, key)
	}
	for keyOutsideRange := range valuesByKey {
		t.recordRead(keyOutsideRange, []int64{history.CorruptValue})
	}
	return nextEpoch
}

// readHistoricalLists reads at an earlier read version, which may be older than the read window
// or belong to an earlier generation.
func (w *worker) readHistoricalLists(t transaction) {
	t.operation.IsHistorical = true
	t.SetReadVersion(w.readVersions[w.random.Intn(len(w.readVersions))])
	list := w.random.Intn(listCount)
	firstEpoch := w.listEpochs[t.operation.Tenant][list] - w.random.Intn(8)
	if firstEpoch < 0 {
		firstEpoch = 0
	}
	readListRange(t, list, firstEpoch, false)
}
