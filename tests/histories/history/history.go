// Package history defines the record of what clients sent and received.
package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sort"
	"syscall"
	"unsafe"
)

// Workload names the data type that an operation accesses.
type Workload string

const (
	Register Workload = "register" // One key with one value.
	Group    Workload = "group"    // A key range that each write replaces as a whole.
	List     Workload = "list"     // Keys whose values grow by appends.
	Counter  Workload = "counter"  // A key that the standard retry loop increments.
)

// Workloads contains every Workload.
var Workloads = []Workload{Register, Group, List, Counter}

// Outcome is the client's knowledge of whether an operation's writes applied.
type Outcome string

const (
	Committed Outcome = "committed"
	Aborted   Outcome = "aborted"
	Unknown   Outcome = "unknown"
)

// CorruptValue represents bytes that no client could have encoded.
const CorruptValue = -1

// Step is one read that returned, or one write. Each written value belongs to one operation.
// A write appends to a List, increments a Counter by 1, and replaces a Register or a Group.
type Step struct {
	IsWrite bool    `json:"write,omitempty"`
	Key     string  `json:"key"`
	Values  []int64 `json:"values,omitempty"`
}

// Operation is one transaction attempt. For a Counter write it is the whole retry loop.
type Operation struct {
	Client         int      `json:"client"`
	Tenant         int      `json:"tenant"`
	Workload       Workload `json:"workload"`
	InvocationTime int64    `json:"invocation_ns"`
	CompletionTime int64    `json:"completion_ns"`
	Outcome        Outcome  `json:"outcome"`
	ErrorCode      int      `json:"error,omitempty"`
	ReadVersion    int64    `json:"read_version,omitempty"`
	CommitVersion  int64    `json:"commit_version,omitempty"`
	// IsHistorical means that the client set ReadVersion to an earlier read version.
	IsHistorical bool `json:"historical,omitempty"`
	// IsFinal marks the reads of all data that follow the last write.
	IsFinal bool   `json:"final,omitempty"`
	Steps   []Step `json:"steps,omitempty"`
}

// HasWrites reports whether any step is a write.
func (operation *Operation) HasWrites() bool {
	for _, step := range operation.Steps {
		if step.IsWrite {
			return true
		}
	}
	return false
}

// String returns the operation's line in a history file.
func (operation *Operation) String() string {
	line, _ := json.Marshal(operation) // Every field has a JSON encoding.
	return string(line)
}

// GetTime returns CLOCK_MONOTONIC in nanoseconds, which all processes of a machine share.
func GetTime() int64 {
	const clockMonotonic = 1
	var now syscall.Timespec
	syscall.Syscall(syscall.SYS_CLOCK_GETTIME, clockMonotonic, uintptr(unsafe.Pointer(&now)), 0)
	return now.Nano()
}

// GetPath returns the path of the history file of the client process clientName.
func GetPath(directory, clientName string) string {
	return filepath.Join(directory, "history-"+clientName+".jsonl")
}

// ReadDirectory returns the operations of all history files in directory, by invocation time.
func ReadDirectory(directory string) ([]*Operation, error) {
	paths, err := filepath.Glob(GetPath(directory, "*"))
	if err != nil {
		return nil, err
	}
	var operations []*Operation
	for _, path := range paths {
		if operations, err = appendFileOperations(operations, path); err != nil {
			return nil, fmt.Errorf("reading %s: %w", path, err)
		}
	}
	sort.SliceStable(operations, func(left, right int) bool {
		return operations[left].InvocationTime < operations[right].InvocationTime
	})
	return operations, nil
}

func appendFileOperations(operations []*Operation, path string) ([]*Operation, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); ; {
		operation := new(Operation)
		if err := decoder.Decode(operation); errors.Is(err, io.EOF) {
			return operations, nil
		} else if err != nil {
			return nil, err
		}
		operations = append(operations, operation)
	}
}
