// Stores a session that the cluster removes once it has not been renewed for its lifetime.
package main

import (
	"fmt"
	"log"
	"strconv"
	"time"

	"github.com/apple/foundationdb/bindings/go/src/fdb"
)

var timeToLiveKey = fdb.Key("\xff\xff/transaction/ttl_ms")

// PutSession stores the session and restarts its lifetime, without a read.
func PutSession(transactor fdb.Transactor, id string, data []byte, lifetime time.Duration) error {
	_, err := transactor.Transact(func(tr fdb.Transaction) (any, error) {
		tr.Set(timeToLiveKey, []byte(strconv.FormatInt(lifetime.Milliseconds(), 10)))
		tr.Set(fdb.Key("session/"+id), data)
		tr.Set(timeToLiveKey, []byte("0")) // The caller's later sets must not expire.
		return nil, nil
	})
	return err
}

// WaitForExpiry returns once the session is absent.
func WaitForExpiry(database fdb.Database, id string) error {
	key := fdb.Key("session/" + id)
	for {
		watch, err := database.Transact(func(tr fdb.Transaction) (any, error) {
			if tr.Get(key).MustGet() == nil {
				return nil, nil
			}
			return tr.Watch(key), nil
		})
		if err != nil || watch == nil {
			return err
		}
		if err = watch.(fdb.FutureNil).Get(); err != nil {
			return err
		}
	}
}

func main() {
	fdb.MustAPIVersion(730)
	database := fdb.MustOpenDefault()
	startTime := time.Now()
	err := PutSession(database, "a1b2", []byte("user=alice"), time.Second)
	if err == nil {
		err = WaitForExpiry(database, "a1b2")
	}
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("expired after %d ms\n", time.Since(startTime).Milliseconds())
}
