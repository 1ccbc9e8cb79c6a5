// Package client runs the workloads through the FoundationDB Go binding and records them.
package client

import (
	"fmt"
	"io"
	"math/rand"
	"sync"
	"time"

	"cirruskv/histories/history"

	"github.com/apple/foundationdb/bindings/go/src/fdb"
)

const (
	// TenantCount is the number of tenants of one run.
	TenantCount = 6
	// WorkersPerProcess is the number of sequential clients in each client process.
	WorkersPerProcess = 16

	apiVersion    = 730
	finalPageRows = 200
)

// Options is the configuration that all client processes of a run share.
type Options struct {
	ClusterFile  string
	TenantPrefix string
	ProcessCount int
	// OperationsPerSecond is an upper bound on the mean rate of all processes together.
	OperationsPerSecond int
	Seed                int64
	// HasHotReads adds a read of frequently read keys after each operation, beyond OperationsPerSecond.
	HasHotReads bool
}

// Recorder writes the operations of one client process to a history file.
type Recorder struct {
	options  Options
	database fdb.Database
	tenants  []fdb.Tenant
	output   io.Writer
}

// OpenRecorder connects to the cluster. output must allow concurrent writes, as an os.File does.
func OpenRecorder(options Options, output io.Writer) (*Recorder, error) {
	if err := fdb.APIVersion(apiVersion); err != nil {
		return nil, err
	}
	database, err := fdb.OpenDatabase(options.ClusterFile)
	if err != nil {
		return nil, fmt.Errorf("opening cluster file %s: %w", options.ClusterFile, err)
	}
	recorder := &Recorder{options: options, database: database, output: output}
	for index := 0; index < TenantCount; index++ {
		tenant, err := database.OpenTenant(recorder.getTenantName(index))
		if err != nil {
			return nil, err
		}
		recorder.tenants = append(recorder.tenants, tenant)
	}
	return recorder, nil
}

func (r *Recorder) getTenantName(index int) fdb.Key {
	return fdb.Key(fmt.Sprintf("%s-%d", r.options.TenantPrefix, index))
}

func (r *Recorder) getClientCount() int {
	return r.options.ProcessCount * WorkersPerProcess
}

func (r *Recorder) writeOperation(operation *history.Operation) {
	_, err := fmt.Fprintln(r.output, operation)
	panicOnError(err)
}

// CreateTenants creates the tenants of the run.
func (r *Recorder) CreateTenants() error {
	for index := range r.tenants {
		if err := r.database.CreateTenant(r.getTenantName(index)); err != nil {
			return fmt.Errorf("creating tenant %s: %w", r.getTenantName(index), err)
		}
	}
	return nil
}

// RunWorkers returns once stop is closed and every operation in flight has completed.
func (r *Recorder) RunWorkers(processIndex int, stop <-chan struct{}) {
	meanInterval := time.Duration(r.getClientCount()) * time.Second / time.Duration(r.options.OperationsPerSecond)
	var workers sync.WaitGroup
	for index := 0; index < WorkersPerProcess; index++ {
		client := processIndex*WorkersPerProcess + index
		w := &worker{
			client: client, clientCount: r.getClientCount(), tenants: r.tenants,
			random: rand.New(rand.NewSource(r.options.Seed<<16 + int64(client))),
		}
		workers.Add(1)
		go func() {
			defer workers.Done()
			for {
				next := time.After(time.Duration(w.random.ExpFloat64() * float64(meanInterval)))
				r.writeOperation(w.runOperation())
				if r.options.HasHotReads {
					r.writeOperation(w.runHotRead())
				}
				select {
				case <-stop:
					return
				case <-next:
				}
			}
		}()
	}
	workers.Wait()
}

// ReadFinalState records a read of every key of every tenant.
func (r *Recorder) ReadFinalState() {
	for tenant := range r.tenants {
		for index := 0; index < registerCount; index++ {
			r.readUntilSuccess(tenant, history.Register, func(t transaction) { t.readKey(formatRegisterKey(index)) })
		}
		for index := 0; index < groupCount; index++ {
			r.readUntilSuccess(tenant, history.Group, func(t transaction) { t.readGroup(formatGroupKey(index)) })
		}
		r.readUntilSuccess(tenant, history.Counter, func(t transaction) {
			for client := 0; client < r.getClientCount(); client++ {
				t.readKey(formatCounterKey(client))
			}
		})
		r.readFinalLists(tenant)
	}
}

func (r *Recorder) readFinalLists(tenant int) {
	for begin := "list/"; ; {
		page := r.readUntilSuccess(tenant, history.List, func(t transaction) {
			for _, row := range t.readRows(begin, "list0", fdb.RangeOptions{Limit: finalPageRows}) {
				t.recordRead(string(row.Key), decodeValues(row.Value))
			}
		})
		if len(page.Steps) < finalPageRows {
			return
		}
		begin = page.Steps[finalPageRows-1].Key + "\x00"
	}
}

func (r *Recorder) readUntilSuccess(tenant int, workload history.Workload, body func(transaction)) *history.Operation {
	for ; ; time.Sleep(100 * time.Millisecond) {
		operation := runAttempt(r.tenants[tenant],
			history.Operation{Client: r.getClientCount(), Tenant: tenant, Workload: workload, IsFinal: true}, body)
		r.writeOperation(operation)
		if operation.Outcome == history.Committed {
			return operation
		}
	}
}
