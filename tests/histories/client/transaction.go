package client

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"cirruskv/histories/history"

	"github.com/apple/foundationdb/bindings/go/src/fdb"
)

const valueSize = 8

// The documented commit errors after which the transaction may have applied.
var unknownOutcomeCodes = map[int]bool{1021: true, 1022: true, 1025: true, 1031: true, 2017: true, 10300: true}

// transaction records each step in operation. Its methods panic with an fdb.Error.
type transaction struct {
	fdb.Transaction
	operation *history.Operation
}

// runAttempt runs body and commits, without retries, and returns the record.
func runAttempt(tenant fdb.Tenant, operation history.Operation, body func(transaction)) *history.Operation {
	handle, err := tenant.CreateTransaction()
	panicOnError(err)
	operation.Outcome = history.Aborted
	operation.InvocationTime = history.GetTime()
	operation.ErrorCode = catchErrorCode(func() {
		body(transaction{handle, &operation})
		operation.Outcome = history.Unknown
		handle.Commit().MustGet()
		operation.Outcome = history.Committed
	})
	operation.CompletionTime = history.GetTime()
	if operation.Outcome == history.Unknown && !unknownOutcomeCodes[operation.ErrorCode] {
		operation.Outcome = history.Aborted
	}
	if operation.Outcome == history.Committed && operation.HasWrites() {
		operation.CommitVersion, err = handle.GetCommittedVersion()
		panicOnError(err)
	}
	return &operation
}

func catchErrorCode(function func()) (code int) {
	defer func() {
		if recovered := recover(); recovered != nil {
			var databaseError fdb.Error
			if err, isError := recovered.(error); !isError || !errors.As(err, &databaseError) {
				panic(recovered)
			}
			code = databaseError.Code
		}
	}()
	function()
	return 0
}

func panicOnError(err error) {
	if err != nil {
		panic(err)
	}
}

func (t transaction) recordRead(key string, values []int64) {
	t.operation.ReadVersion = t.GetReadVersion().MustGet()
	t.operation.Steps = append(t.operation.Steps, history.Step{Key: key, Values: values})
}

func (t transaction) recordWrite(key string, values ...int64) {
	t.operation.Steps = append(t.operation.Steps, history.Step{IsWrite: true, Key: key, Values: values})
}

func (t transaction) readKey(key string) []int64 {
	values := decodeValues(t.Get(fdb.Key(key)).MustGet())
	t.recordRead(key, values)
	return values
}

func (t transaction) readRows(begin, end string, options fdb.RangeOptions) []fdb.KeyValue {
	var rows []fdb.KeyValue
	iterator := t.GetRange(fdb.KeyRange{Begin: fdb.Key(begin), End: fdb.Key(end)}, options).Iterator()
	for iterator.Advance() {
		rows = append(rows, iterator.MustGet())
	}
	return rows
}

// readGroup records one value for each row of the group.
func (t transaction) readGroup(group string) {
	var values []int64
	for index, row := range t.readRows(group+"/", group+"0", fdb.RangeOptions{}) {
		value := int64(history.CorruptValue)
		if decoded := decodeValues(row.Value); len(decoded) > 0 &&
			string(row.Key) == formatRowKey(group, index) && bytes.Equal(row.Value, encodeRow(decoded[0])) {
			value = decoded[0]
		}
		values = append(values, value)
	}
	t.recordRead(group, values)
}

func (t transaction) writeGroup(group string, value int64, rowCount int) {
	t.ClearRange(fdb.KeyRange{Begin: fdb.Key(group + "/"), End: fdb.Key(group + "0")})
	values := make([]int64, rowCount)
	for index := range values {
		values[index] = value
		t.Set(fdb.Key(formatRowKey(group, index)), encodeRow(value))
	}
	t.recordWrite(group, values...)
}

func formatRowKey(group string, index int) string {
	return fmt.Sprintf("%s/%02d", group, index)
}

// encodeRow repeats value, to a size between 8 and 1,024 bytes that depends on it.
func encodeRow(value int64) []byte {
	return bytes.Repeat(encodeValues(value), 1+int(uint64(value)%128))
}

func encodeValues(values ...int64) []byte {
	var encoded []byte
	for _, value := range values {
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(value))
	}
	return encoded
}

func decodeValues(encoded []byte) []int64 {
	if len(encoded)%valueSize != 0 {
		return []int64{history.CorruptValue}
	}
	var values []int64
	for ; len(encoded) > 0; encoded = encoded[valueSize:] {
		values = append(values, int64(binary.LittleEndian.Uint64(encoded)))
	}
	return values
}
