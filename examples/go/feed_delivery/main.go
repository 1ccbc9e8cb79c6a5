// Measures the time from the start of a commit until subscribers of a feed have its change.
//
// Create the feed first: cirruskv feed create TENANT latency --prefix latency/
package main

import (
	"flag"
	"fmt"
	"log"
	"sort"
	"time"

	"github.com/apple/foundationdb/bindings/go/src/fdb"
	"github.com/apple/foundationdb/bindings/go/src/fdb/tuple"
)

const (
	changesPrefix     = "\xff\xff/changes/latency/"
	headKey           = "\xff\xff/changes_head/latency"
	warmupChangeCount = 10
	changeCount       = warmupChangeCount + 100
)

func mustSucceed[Value any](value Value, err error) Value {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func receiveChanges(database fdb.Database, beginKey fdb.Key, results chan<- []time.Duration) {
	var latencies []time.Duration
	for {
		var rows []fdb.KeyValue
		var readTime time.Time
		watch := mustSucceed(database.Transact(func(tr fdb.Transaction) (any, error) {
			keys := fdb.KeyRange{Begin: beginKey, End: fdb.Key(changesPrefix + "\xff")}
			rows = tr.Snapshot().GetRange(keys, fdb.RangeOptions{}).GetSliceOrPanic()
			readTime = time.Now()
			return tr.Watch(fdb.Key(headKey)), nil
		})).(fdb.FutureNil)
		for _, row := range rows {
			value := mustSucceed(tuple.Unpack(mustSucceed(tuple.Unpack(row.Value))[2].([]byte)))
			if value[0] != int64(len(latencies)) {
				log.Fatalf("received change %v, expected %d", value[0], len(latencies))
			}
			latencies = append(latencies, readTime.Sub(time.Unix(0, value[1].(int64))))
			beginKey = fdb.Key(string(row.Key) + "\x00")
		}
		if len(latencies) == changeCount {
			results <- latencies[warmupChangeCount:]
			return
		}
		watch.MustGet()
	}
}

func main() {
	subscriberCount := flag.Int("subscribers", 1000, "subscribers in this process")
	isWriting := flag.Bool("write", true, "commit the changes; start the other processes first")
	flag.Parse()
	fdb.MustAPIVersion(730)
	database := fdb.MustOpenDefault()
	head := mustSucceed(database.Transact(func(tr fdb.Transaction) (any, error) {
		return tr.Get(fdb.Key(headKey)).Get()
	})).([]byte)
	results := make(chan []time.Duration)
	for index := 0; index < *subscriberCount; index++ {
		go receiveChanges(database, fdb.Key(changesPrefix+string(head)+"\x00"), results)
	}
	for index := 0; *isWriting && index < changeCount; index++ {
		time.Sleep(100 * time.Millisecond)
		mustSucceed(database.Transact(func(tr fdb.Transaction) (any, error) {
			tr.Set(fdb.Key("latency/key"), tuple.Tuple{index, time.Now().UnixNano()}.Pack())
			return nil, nil
		}))
	}
	var latencies []time.Duration
	for index := 0; index < *subscriberCount; index++ {
		latencies = append(latencies, <-results...)
	}
	sort.Slice(latencies, func(left, right int) bool { return latencies[left] < latencies[right] })
	fmt.Println("p50", latencies[len(latencies)/2], "p99", latencies[len(latencies)*99/100])
}
