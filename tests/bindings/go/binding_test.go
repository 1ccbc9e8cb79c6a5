// Tests the official Go binding against the cluster in $FDB_CLUSTER_FILE.
package bindingtest

import (
	"bytes"
	"errors"
	"sync"
	"testing"

	"github.com/apple/foundationdb/bindings/go/src/fdb"
	"github.com/apple/foundationdb/bindings/go/src/fdb/directory"
	"github.com/apple/foundationdb/bindings/go/src/fdb/tuple"
)

func openDatabase() fdb.Database {
	fdb.MustAPIVersion(730)
	return fdb.MustOpenDefault()
}

func runTransaction[T any](t *testing.T, database fdb.Database, body func(fdb.Transaction) T) T {
	t.Helper()
	result, err := database.Transact(func(tr fdb.Transaction) (any, error) { return body(tr), nil })
	if err != nil {
		t.Error(err)
	}
	value, _ := result.(T)
	return value
}

func TestConcurrentAppendsAreSerialized(t *testing.T) {
	const writerCount, appendCount = 8, 25
	database := openDatabase()
	log, err := directory.CreateOrOpen(database, []string{"log"}, nil)
	if err != nil {
		t.Fatal(err)
	}
	readKeys := func(tr fdb.Transaction) []fdb.KeyValue {
		return tr.GetRange(log, fdb.RangeOptions{}).GetSliceOrPanic()
	}
	var writers sync.WaitGroup
	for writer := 0; writer < writerCount; writer++ {
		writers.Add(1)
		go func() {
			defer writers.Done()
			for index := 0; index < appendCount; index++ {
				runTransaction(t, database, func(tr fdb.Transaction) any {
					tr.Set(log.Pack(tuple.Tuple{len(readKeys(tr))}), nil)
					return nil
				})
			}
		}()
	}
	writers.Wait()
	if rowCount := len(runTransaction(t, database, readKeys)); rowCount != writerCount*appendCount {
		t.Errorf("found %d rows, expected %d", rowCount, writerCount*appendCount)
	}
}

func TestWatchFiresForVersionstampedValue(t *testing.T) {
	database := openDatabase()
	key := fdb.Key("watched")
	watch := runTransaction(t, database, func(tr fdb.Transaction) fdb.FutureNil { return tr.Watch(key) })
	stamp := runTransaction(t, database, func(tr fdb.Transaction) fdb.FutureKey {
		tr.SetVersionstampedValue(key, make([]byte, 14))
		return tr.GetVersionstamp()
	})
	watch.MustGet()
	value := runTransaction(t, database, func(tr fdb.Transaction) []byte { return tr.Get(key).MustGet() })
	if !bytes.Equal(value, stamp.MustGet()) {
		t.Errorf("value %x differs from versionstamp %x", value, stamp.MustGet())
	}
}

func TestOversizedValueIsRefused(t *testing.T) {
	const valueTooLarge = 2103
	_, err := openDatabase().Transact(func(tr fdb.Transaction) (any, error) {
		tr.Set(fdb.Key("large"), make([]byte, 100_001))
		return nil, nil
	})
	var fdbError fdb.Error
	if !errors.As(err, &fdbError) || fdbError.Code != valueTooLarge {
		t.Errorf("got %v, expected error %d", err, valueTooLarge)
	}
}

func TestClientStatusIsAnObject(t *testing.T) {
	status, err := openDatabase().GetClientStatus()
	if err != nil || !bytes.HasPrefix(status, []byte("{")) {
		t.Fatalf("status %q, error %v", status, err)
	}
}
