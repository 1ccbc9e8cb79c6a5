// Tests the Go binding of API version 800 against the cluster in $FDB_CLUSTER_FILE.
package bindingtest

import (
	"testing"

	"github.com/apple/foundationdb/bindings/go/src/fdb"
)

func TestTransactionAndSplitPoints(t *testing.T) {
	fdb.MustAPIVersion(800)
	_, err := fdb.MustOpenDefault().Transact(func(tr fdb.Transaction) (any, error) {
		keyRange := fdb.KeyRange{Begin: fdb.Key("a"), End: fdb.Key("z")}
		if keys := tr.GetRangeSplitPointsWithLimit(keyRange, 1000, 0).MustGet(); len(keys) != 2 {
			t.Errorf("split points with limit 0: %v", keys)
		}
		tr.Set(fdb.Key("output"), tr.Get(fdb.Key("input")).MustGet())
		return nil, nil
	})
	if err != nil {
		t.Fatal(err)
	}
}
