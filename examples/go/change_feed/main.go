// Keeps a copy of a key prefix that follows the prefix's change feed.
//
// Create the feed first: cirruskv feed create TENANT settings --prefix config/
package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log"

	"github.com/apple/foundationdb/bindings/go/src/fdb"
	"github.com/apple/foundationdb/bindings/go/src/fdb/tuple"
)

const (
	feedPositionTrimmed = 10502
	pageRowCount        = 1000
)

// PrefixCopy has the rows of a prefix at some version. Writers may use sets, clears and range clears.
type PrefixCopy struct {
	Rows     map[string]string
	database fdb.Database
	feed     string
	prefix   string
	beginKey fdb.Key
}

func (c *PrefixCopy) makeChangeKey(position []byte) fdb.Key {
	return append(fdb.Key("\xff\xff/changes/"+c.feed+"/"), position...)
}

// ReadPrefix replaces the rows, and continues after the version of that read.
func (c *PrefixCopy) ReadPrefix() error {
	_, err := c.database.Transact(func(tr fdb.Transaction) (any, error) {
		// PrefixRange refuses the empty prefix.
		keys := fdb.KeyRange{Begin: fdb.Key(""), End: fdb.Key("\xff")}
		if c.prefix != "" {
			var err error
			if keys, err = fdb.PrefixRange([]byte(c.prefix)); err != nil {
				return nil, err
			}
		}
		c.Rows = map[string]string{}
		for _, row := range tr.GetRange(keys, fdb.RangeOptions{}).GetSliceOrPanic() {
			c.Rows[string(row.Key)] = string(row.Value)
		}
		position := make([]byte, 14)
		binary.BigEndian.PutUint64(position, uint64(tr.GetReadVersion().MustGet()+1))
		c.beginKey = c.makeChangeKey(position)
		return nil, nil
	})
	return err
}

// WaitForUpdate returns once the rows reflect at least one more commit.
func (c *PrefixCopy) WaitForUpdate() error {
	for hasChanged := false; ; {
		page, watch, err := c.readPage(!hasChanged)
		var failure fdb.Error
		if errors.As(err, &failure) && failure.Code == feedPositionTrimmed {
			return c.ReadPrefix()
		}
		if err == nil && watch != nil {
			err = watch.Get()
		}
		for index := 0; err == nil && index < len(page); index++ {
			err = c.applyChange(page[index])
			hasChanged = true
		}
		// A full page may end within a transaction.
		if err != nil || (hasChanged && len(page) < pageRowCount) {
			return err
		}
	}
}

func (c *PrefixCopy) readPage(shouldWatch bool) (page []fdb.KeyValue, watch fdb.FutureNil, err error) {
	_, err = c.database.Transact(func(tr fdb.Transaction) (any, error) {
		keys := fdb.KeyRange{Begin: c.beginKey, End: c.makeChangeKey([]byte{0xff})}
		page = tr.Snapshot().GetRange(keys, fdb.RangeOptions{Limit: pageRowCount}).GetSliceOrPanic()
		watch = nil
		if shouldWatch && len(page) == 0 {
			watch = tr.Watch(fdb.Key("\xff\xff/changes_head/" + c.feed))
		}
		return nil, nil
	})
	return page, watch, err
}

func (c *PrefixCopy) applyChange(row fdb.KeyValue) error {
	change, err := tuple.Unpack(row.Value)
	if err != nil {
		return err
	}
	key, value := string(change[1].([]byte)), string(change[2].([]byte))
	switch change[0] {
	case "set":
		c.Rows[key] = value
	case "clear":
		delete(c.Rows, key)
	case "clear_range":
		for name := range c.Rows {
			if key <= name && name < value {
				delete(c.Rows, name)
			}
		}
	default:
		return fmt.Errorf("atomic operation %v on key %q is not implemented", change[0], key)
	}
	c.beginKey = append(row.Key[:len(row.Key):len(row.Key)], 0)
	return nil
}

func main() {
	fdb.MustAPIVersion(730)
	database := fdb.MustOpenDefault()
	settings := PrefixCopy{database: database, feed: "settings", prefix: "config/"}
	if err := settings.ReadPrefix(); err != nil {
		log.Fatal(err)
	}
	_, err := database.Transact(func(tr fdb.Transaction) (any, error) {
		tr.ClearRange(fdb.KeyRange{Begin: fdb.Key("config/old"), End: fdb.Key("config/p")})
		tr.Set(fdb.Key("config/region"), []byte("eu"))
		return nil, nil
	})
	if err == nil {
		err = settings.WaitForUpdate()
	}
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(settings.Rows)
}
