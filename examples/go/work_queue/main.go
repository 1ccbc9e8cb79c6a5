// A queue for many consumers, with visibility timeouts and blocking waits. It has the key layout of
// examples/work_queue.py.
package main

import (
	"crypto/rand"
	"fmt"
	"log"
	"strconv"
	"time"

	"github.com/apple/foundationdb/bindings/go/src/fdb"
	"github.com/apple/foundationdb/bindings/go/src/fdb/subspace"
	"github.com/apple/foundationdb/bindings/go/src/fdb/tuple"
)

// A read waits up to this long, so its range includes the items that are pushed meanwhile.
const waitDuration = 5 * time.Second

// WorkQueue offers a received item again unless it is acknowledged within VisibilityTimeout.
type WorkQueue struct {
	Database          fdb.Database
	Items             subspace.Subspace
	VisibilityTimeout time.Duration
}

// Delivery is an item that one consumer has received.
type Delivery struct {
	Item    []byte
	receipt fdb.Key
}

func (q WorkQueue) makeKey(delay time.Duration) fdb.Key {
	var id tuple.UUID
	if _, err := rand.Read(id[:]); err != nil {
		panic(err)
	}
	return q.Items.Pack(tuple.Tuple{time.Now().Add(delay).UnixMilli(), id})
}

// PushItem appends an item.
func (q WorkQueue) PushItem(item []byte) error {
	_, err := q.Database.Transact(func(tr fdb.Transaction) (any, error) {
		tr.Set(q.makeKey(0), item)
		return nil, nil
	})
	return err
}

// WaitForItem hides the oldest unclaimed item for the visibility timeout, and returns it.
func (q WorkQueue) WaitForItem() (Delivery, error) {
	for {
		result, err := q.Database.Transact(q.receiveItem)
		if delivery, isReceived := result.(Delivery); isReceived || err != nil {
			return delivery, err
		}
	}
}

func (q WorkQueue) receiveItem(tr fdb.Transaction) (any, error) {
	tr.Set(fdb.Key("\xff\xff/transaction/skip_claimed"), []byte("1"))
	tr.Set(fdb.Key("\xff\xff/transaction/claim_wait_ms"),
		strconv.AppendInt(nil, waitDuration.Milliseconds(), 10))
	keys := fdb.KeyRange{Begin: q.Items, End: q.makeKey(waitDuration - time.Millisecond)}
	rows, err := tr.Snapshot().GetRange(keys, fdb.RangeOptions{Limit: 1}).GetSliceWithError()
	tr.Set(fdb.Key("\xff\xff/transaction/skip_claimed"), []byte("0"))
	if err != nil || len(rows) == 0 {
		return nil, err
	}
	receipt := q.makeKey(waitDuration + q.VisibilityTimeout)
	tr.Clear(rows[0].Key)
	tr.Set(receipt, rows[0].Value)
	return Delivery{rows[0].Value, receipt}, nil
}

// AcknowledgeItem removes the item. It returns false if the item has been received again since.
func (q WorkQueue) AcknowledgeItem(delivery Delivery) (bool, error) {
	isPresent, err := q.Database.Transact(func(tr fdb.Transaction) (any, error) {
		value, err := tr.Get(delivery.receipt).Get()
		tr.Clear(delivery.receipt)
		return value != nil, err
	})
	return err == nil && isPresent.(bool), err
}

func requireSuccess[Value any](value Value, err error) Value {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	fdb.MustAPIVersion(730)
	queue := WorkQueue{fdb.MustOpenDefault(), subspace.Sub("work_queue", "example"), time.Second}
	if err := queue.PushItem([]byte("resize image 7")); err != nil {
		log.Fatal(err)
	}
	// The first consumer does not acknowledge the item in time, so the second receives it.
	first := requireSuccess(queue.WaitForItem())
	second := requireSuccess(queue.WaitForItem())
	fmt.Printf("%s: %t %t\n", second.Item, requireSuccess(queue.AcknowledgeItem(first)),
		requireSuccess(queue.AcknowledgeItem(second)))
}
